# Fault testing

## Problem

Each package had fault tests by its author, aimed at the faults that the author had thought of. None had clients
racing each other while a machine failed, and most trusted the product's own `built` and `reused` counters. The
history checker (`tests/faults/history/`) was written from the design and the manual alone. Its author first opened
product code, apart from the simulator and the failpoint switch, after the checker was committed: about 250 lines,
to plant bugs.

## Design

**Record, then check.** Clients write every call with its start and end time. The checks run afterwards, so they can
use real-time order ("this request began after that reply arrived"), and a corrected check can be applied to old
records. Three observers poll one controller each, every 0.3 s, without the product's client, whose failover would
hide a stale answer. That polling found the two most frequent bugs below; both leave a correct-looking final state.

**Three independent witnesses.** The rasterio oracle gives pixels, the archive's log gives transfers, and the
nondeterministic model reports each invocation over TCP before it returns a random answer. The deterministic model's
raster is seeded by a digest of its input, code and parameter, so a wrong reuse of any of them changes every pixel.

**A changing archive.** The first date has permanent gaps and only the last two dates change, so requests between
them have one right answer, and the checks can demand equal stamps there. For the others, all cells of a job must
match one subset of the (at most five) changes, which is the test for a mixed cube.

| Need | Option | Result |
|---|---|---|
| Partitions | TCP proxies on advertised ports | Not built: on loopback a proxy cannot tell which machine connects, so it cannot cut one direction or one pair |
| | A network namespace for each machine, `ip rule ... blackhole` in the router | Chosen. Drops silently, by direction and port, and needs no firewall package |
| Full disk, power loss | tmpfs | Not built: it cannot lose unsynced writes |
| | A sparse ext4 image, `EXT4_IOC_SHUTDOWN` without a log flush | Chosen. A canary file proves each time that unsynced data was lost. Every seed can now cut the power, not only the runs on separate machines |
| Clock skew | libfaketime 0.9.10 | Failed: with the monotonic clock left alone, Python 3.11's `time.sleep` raises EINVAL. It would not reach etcd, a Go program, either |
| | A `sitecustomize` that shifts `time.time` | Chosen, and verified by the daemon's `Date` header. Separate machines get a real `date -s` |
| Crash timing | Random kills | Kept, but a protocol step lasts milliseconds |
| | Failpoints, followed by a kill, a pause, an empty disk, a power cut on all machines or a replaced granule | A third of all primary faults |

Only one machine loses data in an episode, and the next episode waits for what the operator's guide tells an operator
to wait for. That gate reads `under_replicated`; if the counter lied, the next fault would lose data and fail the run.
Two fifths of the episodes add a second fault that destroys nothing.

## Planted bugs

Each is one edit to a copy of the source (`--plant`), run on seed 7 with three machines.

| Bug | Faults | Reported by |
|---|---|---|
| The marker's name is durable before the data (no `fsync`) | One power cut | Seven checks: unreadable jobs, changed markers, repeated invocations and transfers |
| No fencing: the commit has no conditions | Three pauses at `commit.replicated` | `check_single_answer`: one stamp, two markers. One pause of the three showed it |
| The stamp omits the model's code | None needed | `check_stamps` and `check_results`, 4 cells each |
| Done before the second copy | Two empty disks at `commit.recorded` | `check_copies` (38 objects, before any fault), then four other checks |

Two first attempts failed:

- Removing only the assignment's and the record's revision from the commit **passed**. The likely reason is that the
  nodes' incarnations, which stayed in the conditions, also fence a node that was paused past its timeout. So the
  checker has not shown that it would notice the loss of one fence alone.
- Dropping the field from the controller's digest but not the node's gave stuck jobs: a failure, but not the intended
  one. It also showed that random requests rarely differ in the model's code alone (about 1 step in 50), so every run
  now ends with ten requests that each differ from a base request in one stamped field.

## What it found

The first 177 seeds gave 38 runs with a violation by the product, from six causes. None gave a wrong pixel.

| Runs | First seed | Violation | State |
|---|---|---|---|
| 25 | 104700 | A cell that committed during a cancellation was shown as done, then as cancelled. It needs no fault | Fixed |
| 7 | 104501 | With both holders down for seconds, done cells became pending; in 104802 a saved cube was rebuilt and overwritten | Fixed |
| 5 | 104601 | A flipped bit in an extracted bundle changed the user's code. In a weight, it would have been saved as a wrong prediction | Fixed |
| 2 | 104703 | Importing one asset of a scene with two processings hid the scene's other assets | Fixed |
| 1 | 206104 | 401 for the valid token during a cluster's first start | Fixed |
| 1 | 104503 | A full file system failed a cell as `worker_crashed` | See below |

After the fixes, 255 runs on three later commits: 21 of the failed seeds again, and fresh ones, of which 75 had large
files and 24 had only full disks and flipped bits. Another 24 were interrupted to free their machines, and not judged.
252 passed. These were open when this entry was written:

| Seed | Violation |
|---|---|
| 505602 (`--layout three --episodes 5 --faults full_disk full_disk flip_bits`) | ENOSPC while a runner copies the bundle fails the cell as `model_error`. Seed 104503 had passed its rerun without any fix: a passing rerun proves little, since a seed does not fix the interleaving |
| 505602 | A flipped bit in a node's `catalog-identity` makes `gc` refuse until an operator acts |
| 305710 | A `gc` on a paused, replaced leader reports the plan of a just deleted job as lost |

Both `gc` refusals have since been fixed, with direct tests; the seeds were not rerun. The identity file has a checksum,
and `gc` answers 503 if the job whose plan is absent has been deleted.

Seed 306112 failed through a bug in the checker: a killed sibling process hid the paused node from the injector, which
never resumed it. The bug is fixed; the seed has not been run to its end again.

None of these is open now: see the [final check](#final-check).

## Coverage

Of 252 of those runs: 17,869 jobs, 129,648 cubes and 138,591 predictions compared, 48,874 model invocations (3 on a
saved cell, all by nodes that could still hold the assignment), and 212 ranges refused with 412.

| Fault | Took effect / injected | Fault | Took effect / injected |
|---|---|---|---|
| Node failpoints (all 19) | 439 / 487 | Member failpoints (all 7) | 67 / 67 |
| Partition | 304 / 304 | Kill | 225 / 228 |
| Pause | 226 / 232 | Full disk | 159 / 159 |
| Clock skew | 103 / 112 | Power loss | 89 / 89 |
| Flipped bits | 86 / 86 | Empty disk | 63 / 63 |
| Old disk | 55 / 83 | Cluster restart | 34 / 34 |
| Lost machine | 33 / 33 | Replaced granule (across a crash) | 431 / 651 (46 / 112) |
| File outage, search outage | 130 / 259, 263 / 263 | 429, 500 | 143 / 289, 115 / 269 |
| Stall, truncation | 72 / 259, 128 / 250 | Corruption, reprocessing | 50 / 310, 196 / 271 |

Counting effects paid off. In the first 132 summarized runs `fetch.ranges_received` fired 0 times of 7, because files
under 1 MiB are fetched whole: the checker had never tested a partial fill by range. Hence `--large-files`.
`drop.deleted` fired 0 of 12; draining a node was the wrong guess, and a damaged copy plus `verify` reaches it. An old
controller disk rarely counts (2 of 26), as its files seldom change within seconds. An archive fault counts only if a
transfer meets it. No check was loosened or replaced.

## Separate machines

Five virtual machines of 2 cores with TLS and a service user, and a sixth for the archive and the clients. Three
clocks were set off by +2 h, -90 s and -20 min during the first run, and stayed so.

| Run | Faults | Result |
|---|---|---|
| 1, before the fixes | Clock steps, power loss on one, a 2-3 partition, power loss on all | Only the cancellation bug |
| 2 | Power loss on all, a 2-3 partition | Passed |
| 3 | Power loss on the machine with both leaders; then the next such machine destroyed | Passed. Commits resumed after 5.3 s and at most 6.8 s (target 10 s). None of 1,598 invocations was on a saved cell |

The time runs from the call that injects the fault until a client sees a cell done whose model ran after the fault.
On one machine, 33 lost machines of any role gave 0.4 to 7.6 s.

## Not covered

Cubes are 60 x 55 px, so no fault lands deep inside a large write. Only model runs are logged: a cube that is rebuilt
and then discarded goes unseen. Round trips, bilinear resampling, draining, restores and `catalog recover` have their
own tests only. The quick run takes 160-170 s on two contended cores.

## Final check

A second checker, who wrote neither the product nor the checks, ran commit `85c0c13`. Its only edit before the runs
added coverage counters to the summary.

| Runs | Seeds | Started | Judged | Failed |
|---|---|---|---|---|
| Default options | 900000 + 100 n + k, for n = 6..23 and k = 0..5 | 108 | 108 | 0 |
| `--large-files` | 1000000 + 100 n + k, for n = 24..41 | 108 | 108 | 0 |
| The options of 505602 | 1104201-1104205, 1104300-1104305 | 11 | 11 | 0 |
| Earlier failures | 505602, 305710, 306112 | 3 | 3 | 0 |
| Five separate machines | 1300001 | 1 | 1 | 0 |

No failure in 230 runs bounds the rate at about 1.3% a run, with 95% confidence. The last three bugs appeared once each in
255 runs, so their direct tests are better evidence for the fixes than these reruns are.

| Coverage of the 230 runs on one machine | Count |
|---|---|
| Jobs; cubes and predictions compared | 16,398; 116,461 and 126,550 |
| Partial fills: ranges strictly inside a file, from the archive's log; ranges refused with 412 | 32,069; 313 |
| In-season updates: cubes first requested while one with an earlier end date was saved | 2,206 |
| Exports read back | 2,047 |
| `gc` calls; objects that they deleted | 3,022; 23,110 |
| `gc` calls with tile eviction; those that freed bytes and deleted no object | 1,651; 587 |
| Model invocations; those on a saved cell, all within the documented limit | 46,146; 3 |
| Failpoints that fired: all 19 of nodes, all 7 of members | 377, 71 |
| Effective partitions, kills, pauses, clock skews | 300, 245, 240, 109 |
| Effective full disks, power losses, bit flips, empty disks, old disks | 109, 92, 92, 61, 40 |
| Lost machines, after which commits resumed in 0.8 to 9.2 s | 30 |

The update count shows that a base cube existed, not that the node copied from it. Eviction by a quota is not counted.

The separate machines had, in order: clock steps of +2 h, -90 s and -20 min; power loss on one; a 2-3 partition for 12 s;
power loss on all; a 5 s pause of the leader, to put both leaders on one machine; and that machine's destruction. None of
1,220 invocations was on a saved cell.

| Fault | Seconds until commits resumed |
|---|---|
| Power loss on one | 2.8 |
| Partition | 7.3, followed by a second gap of 5.3 |
| Power loss on all | 23.4 from the restart |
| Machine with both leaders destroyed | 6.8 (target 10) |

### Planted bugs again

Three were reported at once. **`no_fencing` passed on seed 7**, with the options that had caught it before. Eight more
runs, seeds 8 to 15, were fixed in advance to measure the rate: four reported it, so 4 of 9 in all. The 230 runs reached
`commit.replicated` only 12 times, in any mode, and are therefore weak evidence about fencing. The direct tests are
strong: removing the assignment's condition, the record's or the receipts' alone each fails a different test in
`tests/unit/storage/test_commit.py`.

### Changes made to the checker after failures

No `check_*.py` file, nor the index, observer, readers or model, has changed since the checker's first commit. The oracle
changed only for bilinear resampling, which these runs do not use.

| Commit | Change | Verdict |
|---|---|---|
| `e857083` | `flip_bit` ignores any `OSError`; member failpoints are injected | As strict. It ignores more than sockets need, but a skipped flip is not counted as effective |
| `53697c6` | Ten requests that differ in one stamped field | Stricter |
| `da5aacc` | `no_fencing` removes every condition | **Weaker**: a planted bug that was missed became a larger one. The direct tests above cover the difference |
| `da5aacc` | The planted stamp bug applies to nodes too | Stricter: the bug is now silent |
| `0f1d24f` | More jobs during external faults | Stricter |
| `436cf26` | Large files, two more archive changes, a trigger for `drop.deleted` | Stricter. More changes allow more archive states, but a job must still match one |
| `63ade7e` | The checker's calls avoid a controller for 10 s after a transport fault | Same checks and timeouts, and observers still poll every controller. Slightly fewer writes reach one that has just returned |
| `b2b2336` | The injector skips zombie processes | As strict |

### Promises without a history check

`docs/guarantees.md` now lists the features that only their own tests cover. The checks also have these limits:

- Duplicate fetches and the connection cap are checked only before the faults, and in reruns after them.
- A read or an import may fail as unavailable at any time while faults are being injected, even between two of them.
  Required reads follow each episode, but no import is required to succeed. Here 912 of at most 920 did.
- A mosaic is compared only on the cells in its own CRS, without clipping.

## A failpoint that fired in the wrong protocol

After the final check, `test_granule_replaced_across_a_crash_is_never_mixed[packs_received]` failed once in three full
runs. It expects the old version, because a fill pins before it delivers. The logs showed that the node had died 39 ms
before the job was planned, while receiving the previous job's background tile copy, which shared the failpoint. So the
file was replaced before its first fetch. The retained store confirmed it: all four cubes equal the new version, and
none is mixed. Background copies now have the failpoints `spare.*`, and the test is unchanged. The history checker does
not arm those yet. Six new seeds (99001 to 99006, three of them aimed at the two `fetch.packs_*` points) passed afterwards.
