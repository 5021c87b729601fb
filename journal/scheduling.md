# Scheduling builds

Machines and workloads are those of docs/scaling.md. Clusters were expensive, so several comparisons below have one run,
and say so.

## The problem

The first dispatcher built each cell on the node with its tiles, and let any idle node copy the tiles of a cell that would
wait more than 0.5 s. On one machine that looked harmless. On 32 machines, 90% of an 800-cell build was done after 7-11 s,
and the rest took another 20 s: the 7-10% of cells that had moved.

Building a cell reads 58 MB of tiles in 0.35 s. Sending those tiles takes its holder about 2 s. The wrong guess was that
a network is cheap beside computation. Even with 10 Gbit/s, one Python daemon sends about 0.5 GB/s under TLS, which is what
three workers consume.

| Dispatcher, alternately on the same tiles | Wall time, s | Cells moved |
|---|---|---|
| Idle nodes copy | 30.5, 26.3, 26.8 | 78, 60, 52 |
| Copy only if it is cheaper than waiting | 9.9, 7.9, 8.9 | 0 |

## The design

- Costs are measured for each job and node. The first draft kept one speed a node, which mixes a 20 ms cell with a model that takes
  a minute. Other users' shares of the node are divided out, and multiplied back in when a cell is placed.
- A replica (journal/tile-replication.md) takes a home's cells as soon as it would finish 10% sooner, not only when it is idle.
  Load then spreads along chains of replicas.
- A cell is copied if it takes 1.5 times as long as its copy, from the holder that sends it soonest. The copy's price is the
  measured speed of background copies, 50 MB/s until there is one.
- A node's queue is a quarter of the job's remaining time, between 1 and 6 s.
- At the end, units are revoked from a node that is three times slower than an idle one and has finished half as many cells.
  A cell is revoked once, since the cell may be what is slow.

Each rule by itself, with the real scheduler on 16 simulated nodes (`experiments/scheduling/ablate_rules.py`). Figures are
wall time over a perfect balance, the mean of three seeds. Copies are cheap there, half the time of a cell.

| Variant | Speeds of 1-3x | One node 10x slower | One 100x slower | 5 s model, 4 groups |
|---|---|---|---|---|
| Every rule | 1.12 | 1.09 | 1.11 | 1.34 |
| No replicas | 1.22 | 1.41 | 5.98 | 1.34 |
| No copies | 1.14 | 1.09 | 1.16 | 3.37 |
| No revocation | 1.12 | 1.13 | 7.51 | 1.34 |
| A node's last groups in plan order | 1.12 | 1.13 | 1.13 | 1.34 |
| Queues stay at 6 s | 1.32 | 1.24 | 1.26 | 1.66 |

## What failed

| Attempt | Result |
|---|---|
| Copies priced at a constant 400 MB/s | 15 times too cheap. Copies slowed their holder, which made its cells look expensive, which caused more copies: 73-91 s against 24 s |
| A shortest queue of 0.25 s | A cell counts as assigned until it commits, which takes 0.7-1 s under load. One run: 9.9 s against 7.9 and 8.9 s |
| Copy at 3x, revoke at 4x | With 4 s cells on 200 nodes, the last 2% took 20 s. At 1.5x and 3x, one run each: 80.9 to 73.0 s. Simulated: 1.56 to 1.34 of the optimum |
| Always copying from the home | Once copies were cheaper, the simulation fell from 1.16 to 4.73 with a stalled node, because cells were copied from it although a replica had them |
| No queue on a node whose cell outlasts the job | 1.344 to 1.341 in simulation. Dropped |
| Revoking at 2x | 1.341 to 1.331. Dropped, as it would repeat work on ordinary clusters |

## Fifty users

At first a four-cell job took 6.3 s beside a bulk build, while workers were only 45% busy. Every write of the leader is
conditional on its previous one, so three commits for each job and two for each scheduler pass queued on one lock.

| Step, on 32 machines | Median, s | p99, s | Bulk cells a second | Runs |
|---|---|---|---|---|
| First cluster: before | 6.3 | 10.4 | 46 | 1 |
| Group commit, one commit a pass, fewer probes and membership reads | 4.3 | 6.3 | 58 | 1 |
| Second cluster, twice the region: before | 4.8 | 8.4 | 91 | 1 |
| The same four changes, measured copy prices, and a job's first commits passing the node's queue | 3.4 | 5.8 | 114 | 1 |
| Workers, models and ingest at niceness 10, by itself | 2.4-2.7 | 5.3-7.1 | 142-146 | 3 |

The changes in one row were deployed together, and we have no figure for each alone. The second row's p99 was 2.9 times its idle p99,
but only because its idle phase had cold workers; the benchmark now warms them.

The target of 3x is missed at this load. A small job saves three metadata objects in sequence (request, plan, results), each on
two busy nodes, at 0.22 s each. Its cells wait for a worker, share two workers with the bulk job, and commit through a saturated
link. The leader is at 65-70% of a core. Next we would keep small metadata in the catalog, and place second copies by measured speed.

## Two hundred nodes

We expected etcd to be the limit. Its members used 0.4-0.8 cores each. Two loads that grow with the cluster were cut before the
first run, so their gain is computed, not measured:

- Every process probed the quorum every 0.3 s, up to 1,300 reads a second. A reply to any call now counts as a probe.
- Every committing node read every node's records once a second: 80,000 keys and 600 logged reads a second. The interval now grows to 20 s.

The leader used 11-14 CPU-s for 4,782 cells. Its profile was flat, except that a third of the busy time went into deriving group states,
mostly reading the same records again. They are now cached while a group runs.

etcd sends a current watch one message for each revision, and the event loop takes several iterations for each. A busy leader
therefore falls ever further behind. A new watch gets its backlog in one message, so the watch restarts when it is 100 revisions behind.

| `watch_lag.py`, 800 writes a second, alternately | Median wait for own commit, s | Worst, s |
|---|---|---|
| Loop busy in 2 ms slices | 0.006-0.008 without, 0.000-0.009 with restarts | 0.07-0.09, 0.04-0.08 |
| Loop busy in 20 ms slices | 0.19-0.56 without, 0.09-0.11 with | 2.9-3.9, 0.4-0.5 |

On 200 nodes the leader was not yet saturated, and both changes together gained 4% (14.4, 14.7 to 14.2, 13.8, 13.7 s) and a tenth of
its CPU. What remains against 8 nodes is the search and planning, which grow with the request (2.9 against 0.8 s), and the tail of the slowest
of 200 machines (2.7 against 1.2 s). One leader suffices here. It would saturate near 800 cells a second.

## Not done

Four of 200 machines disappeared late in the full-size runs, either reclaimed by their host or out of memory. Early in the next build, 32
sampled nodes used 3.1-5.7 GB without the page cache, and none had logged an out-of-memory kill. A node had used 2.0 GB during a
small fill. We have no figures by process, so a leak is not ruled out.

In the full-size reference request, a third of the cells were done when 98% of the bytes had arrived, so the build barely overlapped the
fill. With 800 connections nearly every scene is assigned at once, and fill order has no effect. Its last 10% took 57 s, on the slowest
machines, which had the only copies.

A fill that only copies blocks between nodes waits in the archive's queue, and so waits out an outage. A small job waits for a scene that a
bulk fill has claimed. With one copy and a fast archive, refetching would beat waiting for a very slow node.
