# A second copy of tiles

## The problem

Tiles can be fetched again, so the design kept one copy and relied on work stealing for balance. Measurements showed that
sending a cell's tiles costs its holder several times more than building the cell (journal/scheduling.md). With one copy, a
slow node can therefore shed nothing, and a lost node's cells wait for the archive.

## Both designs

1,600 cells and 25 dates on 16 two-core machines, by `benchmarks.scaling.faults`; each faulty run follows a fault-free one.
Each line of the table had its own 16 machines.

| Fault | Copies | Fault-free, s | With the fault, s | Ratio of medians |
|---|---|---|---|---|
| One node limited to 10% of its CPU | 1 | 31.8, 33.7 | 123.9, 134.1 | 3.9 |
| | 2 | 27.2, 22.2, 24.0 | 25.5, 24.1, 22.8 | 1.01 |
| One node silent from 40% on, fast archive | 1 | 35.8 | 37.9, 5.5 GB fetched | 1.06 |
| The same, archive of 4 x 20 MB/s and 200 ms | 1 | 25.3 | 335, 6.0 GB fetched | 13 |
| The same, any archive | 2 | 25.1, 24.3, 22.6 | 23.5, 22.6, 22.1, nothing fetched | 0.93 |

- Without any fault, two copies take 22-27 s where one takes 25-36 s (medians 24.1 and 31.8 s, a gain of 1.3x). The nodes
  differ in speed, and built 59 to 154 cells each instead of 100.
- Ratios below 1 are noise or an artefact: the victim also ran the benchmark's driver, and the second run of a pair has a warmer page
  cache. Losing 1/16 of the workers for 60% of a run should cost 4%.
- With a fast archive, one copy survived a loss better than we guessed. Fifteen nodes refetched while they would otherwise have
  waited for the slowest. Two more such runs are void, because the replaced victim held only 30 cells and had finished them.
- The slow archive ran at 19 MB/s of its 80: scattered groups make short requests, and it rendered masks on demand. Even at
  80 MB/s the refetch would take 75 s.
- On 32 nodes with one group each, two copies gained nothing measurable: 9.3, 8.0, 8.6 s against 9.9, 7.9, 8.9 s. A job of 8 s is
  over before speeds are known.

## Cost

Copying 46 GB on 32 nodes took 56 s after a fill of about 110 s, and 84 GB on 16 nodes took 173 s after 217 s. That is with an
archive faster than the cluster. Behind an 80 MB/s archive, one node's link could carry all the copies.

Three rules keep that cost away from users, and made two copies the default:

- A copy runs only while neither node has a unit, in calls of 128 MiB. After ten minutes it runs anyway.
- It starts only if 15% of the target's disk stays free, so it evicts nothing.
- It enters the store as least recently used. Under disk pressure, copies that no build has read go first.

`single_copy` on a source turns it off.

## Design

Packs are copied byte for byte with their receipts, through the fill's delivery endpoint. Copying through a fetch unit would
select blocks again and need the plan. An entry whose receipts the target already covers is skipped, so a copy is idempotent.
Targets are chosen so that few pairs of nodes repeat, which spreads a slow node's work over as many nodes as it has groups.

Jobs drive the copies: a group is queued when a job places it without a complete replica. A scan of all stores would also
restore copies right after a loss, but would read every index entry and copy regions that nobody uses.

## Limits

- After a node is lost, or the leader changes during copies, a group has one copy until the next job uses it.
- A copy that has lost one scene to eviction can no longer build, and only shortens a refill.
- When the disks cannot hold two copies, groups beyond the free space keep one. The full-size reference request on 24 GB disks is
  that case: resident, it had 90% of its cells after 58 s and the last after 133 s.
