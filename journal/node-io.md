# Node I/O and overhead

## The problem

A full-size every-date cell of 48 dates costs about 0.35 CPU-s in all and stores 108 MB. Each CPU-s per GB on the data
path therefore adds 30%. The target for the second copy, 25%, allows about 0.8 CPU-s per GB.

All figures are from a 32-core virtual machine with ext4 and loopback networking. Variants were run alternately, three
times unless stated; ranges cover all runs. Other work kept the load average at 2 to 5 for the first table and at 13 to
70 afterwards, so compare only within a row or table. Scripts are in `experiments/commit-protocol/`.

## Writes (`write_modes.py`, 49 MB files, with fsync)

| Mode | CPU-s/GB | Wall s/GB | With two reads back: CPU-s/GB | Wall s/GB |
|---|---|---|---|---|
| Buffered | 1.7-4.7 | 1.9-5.1 | 0.61-0.67 (memory already touched) | 0.87-0.93 |
| Buffered, then dropped from the page cache | 0.57-0.60 | 0.73-0.83 | 0.63-0.72 | 0.90-1.00 |
| O_DIRECT | 0.09-0.15 | 0.35-0.57 | 0.41-0.43 | 1.34-1.41 |

Growing the page cache is the largest cost here, because the host must supply each new page. Dropping a cube once it is
committed lets the next one reuse its pages, and on any machine it keeps tiles cached. It costs a disk read if a new model
follows at once. Objects up to 4 MiB stay cached.

The first copy is read twice, by the model and the peer. O_DIRECT would triple its disk traffic and block the worker, so
it is buffered. Nothing reads the second copy soon, so it uses O_DIRECT.

Write size matters, since aligned writes get large folios. CPU-s/GB including fsync and drop, two runs: 100 kB unaligned
0.75-0.78, 400 kB unaligned 0.51-0.54, 512 KiB 0.43-0.45, 1 MiB 0.30-0.34, 2 MiB 0.45-0.59. In the product, with its extra
copy and checksum, 1 MiB blocks took a write from 0.63-0.84 to 0.47-0.64.

Wrong guess: building in reused shared memory, for the model and the peer to read, and writing with O_DIRECT from there.
The write to shared memory alone costs 0.18-0.20, so the sum equals the aligned buffered write. The model gets a hard
link to the staged file instead, and runs while the cube is synced and copied.

## The second copy (`copy_cost.py`, `copy_floor.py`; CPU-s/GB)

| Change | Sender + receiver before | After | Kept |
|---|---|---|---|
| Aligned blocks, O_DIRECT on the receiver | 2.4-3.5 | 1.5-2.6 | Yes |
| Verify, then `sendfile` | 1.5-2.6 | 1.5-1.8 | No: a tie |
| `sendfile` without verifying | 1.5-2.6 | 1.7-2.1 | No: the cost moves to the receiver |
| Higher malloc thresholds | 1.7-2.1 | 1.5-1.8 | No: within the noise |
| 256 KiB writes to the transport | 1.5-1.8 | 1.7-2.2 | No |
| The verifying thread writes to the socket itself | 2.2-2.7 | 1.7-1.9 | Yes |
| Nagle's algorithm on | 1.6-1.7 | 1.5-1.6 | No: 5%, and it delays the last segment |

A first trial of sending from the thread showed no gain (1.7-2.1 against 1.5-1.9). Measuring the floor showed that the
sender was at 1.5-1.8 against 0.32-0.37, so we tried again. The thread sends for 50 ms and then hands the rest of its
block to the event loop, so slow clients hold no thread. It also took a bulk read from one node from 0.57-0.84 to
1.16-1.30 GB/s. Under TLS, that path went through the event loop until the second round below.

| | Floor: bare blocking sockets | Product | Share of an every-date cell (108 MB, 0.36 s) | Of a monthly cell (30 MB, 0.20 s) |
|---|---|---|---|---|
| Plain | 0.75-0.96 | 1.6-1.9 | 48-57% | 24-29% |
| TLS | 2.8-2.9 | 3.1-5.2 | 93-156% | 47-78% |

The shares are derived. **The 25% target is missed**, except perhaps for monthly cubes without TLS. For every-date cubes
even the floor is about 25%, and Python's `ssl` module, which returns one 16 KiB record for each call, puts the floor with
TLS at 85%. Kernel TLS is not available on this machine. What remains is to store fewer bytes.

End to end, 16 cells, two runs: one node 353-368 CPU-ms a cell (monthly 191-206), two nodes 834-876 (346-366). That is
more than the copy explains: a quarter or more of these cells were moved to the other node with their tiles, and in a
profile of one daemon, extracting those tiles held the interpreter lock longer than receiving the second copies did.

### Second round

Sender + receiver, CPU-s/GB, each row alternated by itself:

| Change | Before | After | Kept |
|---|---|---|---|
| Direct writes from a 2 MiB huge page, not 1 MiB of small pages | 2.14, 2.08, 2.14 | 1.69, 1.80, 1.70 | Yes; wall 2.3-2.4 to 1.7-1.8 s/GB |
| Socket writes of at least 512 KiB | 1.69, 1.80, 1.70 | 1.89, 1.75, 2.11 | No |
| TLS: the verifying thread encrypts and sends (sender only) | 2.53, 2.67, 2.53 | 1.43, 1.66, 1.85 | Yes |
| TLS: receive 128 KiB a call and decrypt from memory (receiver only) | 2.62, 2.55, 2.50 | 2.60, 2.55, 2.70 | No: `experiments/node-io/` |

The profile showed the receiver notifying the disk, more than copying. For TLS, the server's sessions now have a lock and a private
output buffer, so a thread can encrypt while asyncio may close the connection. One bulk read rose from 0.37-0.46 to 0.56-0.71 GB/s;
parallel streams were not measured. Checking that nothing is buffered below TLS needs a private attribute of asyncio. Without it the
event loop sends as before, and a test fails. Wrong guess: that the receiver's two system calls for each record were its cost.

Cubes are also 20% smaller ([pixel-path.md](pixel-path.md)). The derived shares are now about 42% (84 MB, 0.35 s) and 20% (26 MB,
0.22 s), and under TLS about 100% and 50%. End to end, 36 cells on two nodes cost 43%, 65% and 85% more CPU than on one for every date
(before: 95%, 72%), and 54%, 50% and 45% more for months (before: 51%, 49%). That includes any tiles that the nodes copy.
**The target is still missed.**

## Small objects (`small_objects.py`: 40 kB in 100 extents, 100 a second, CPU of both nodes)

| Change | CPU-ms per object | Kept |
|---|---|---|
| A batch is whatever queued while earlier ones ran | 10.4-10.9 | |
| Adjacent small extents read and received with one call | 9.7-13.1 | No |
| The same, and 50 ms between batches | 4.9-8.3 | The interval only |

We had guessed that system calls for each extent dominated. It was the two HTTP requests and the transaction for each
batch, since a fast catalog leaves batches of one object. An idle node still commits at once.

With 625 cells of 12 x 11 px and a model, the daemon takes 8-10 CPU-ms a cell on one node and 18 on two, beside 16 for
the worker and the model. The profile is flat: the largest item of ours is pickling tasks, 6%. Sampling finds the
interpreter lock held for about 4 ms a cell, which limits a node to roughly 250 cells a second. Going further needs
several objects in one file.

## Workers

Workers are forked from a server that has loaded the kernels, so a cancelled or hung task is handled by killing its
worker. We wrote that server instead of using that of `multiprocessing`, whose socket lies in the temporary directory, where
a cleaner can remove it under a long-running daemon.

A worker takes the next cell as soon as its model returns. Finished cells that wait for their commits are limited to 256
MiB for each worker. The first version counted cells, which let 8 large cubes for each worker pile up in the page cache.

One run each: a worker peaks at 129 MB while it builds a 2.08 GB cube (263 dates, 12 bands) in 1.8 s. One resident cell
of 48 dates with a model takes 0.28-0.46 s from submit to done (six runs).
