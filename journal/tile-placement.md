# Tile placement

## The problem

A build reads about 170 MB of tiles for each CPU-second. Between the virtual machines of docs/scaling.md, one node
sends 26-37 MB/s of tiles. A cell therefore runs where its tiles are, and placement decides how many nodes a job can use.
The first design placed whole source tiles, of which the reference request has about 30.

## Options

The same resident build of 799 cells and 25 dates on 32 two-core machines, with one copy of the tiles.
The two placements ran on different machines of the same kind, so they were not alternated. Only the choice
of node differs; the patch is `experiments/tile-placement/by_source_tile.patch`.

| Placement | Build, three runs | Cells on the busiest node | Worker utilisation | Cold fill | Bytes fetched, stored |
|---|---|---|---|---|---|
| By source tile | 24.8, 24.8, 23.1 s | 125 | 15% | 115 s | 52.4, 46.4 GB |
| By cell group (25 cells), on the least loaded node | 9.9, 7.9, 8.9 s | 30-35 | 44-55% | about 110 s | 52.5, 46.7 GB |

By itself, placement by group gains 2.8x here, and it costs nothing at the fill, because a scene's fetching node sends the
packs over the network in both cases. Both rows are slightly flattered by blocks that earlier runs had copied to other nodes.
With perfect balance the gain would be 5x; most of the rest is the 3 s of planning, first cells and last commits that every job pays.

The cost of groups is that blocks on their edges are stored twice. Both rows pay it, as packs are per group in both, so this
experiment does not measure it.

## What failed

- **Stealing does not repair a bad placement.** We expected idle nodes to recover much of the difference by copying tiles.
  With copies priced at 400 MB/s, placement by source tile moved 18-26% of the cells and took 73 and 91 s, three times
  longer than moving none. See journal/scheduling.md.
- **A group is too coarse when a node has only one.** With 20 cells a node, the nodes that hold a full group have 25% more
  than the mean, and a slow node cannot shed any. Smaller groups would store more edges and more packs. The second copy
  (journal/tile-replication.md) lets two nodes split a group cell by cell, so we kept 25.

## No placement table

Nodes are the only record of what they hold. At first every job asked every node which of its groups and scenes it had, so a
four-cell job waited for the slowest of all nodes. The leader now remembers who may hold each group, asks those for their
coverage, and asks everybody only about groups that they cannot build. A stale hint costs one more round of calls and never
a wrong answer. We did not measure this change alone.

Placement uses worker counts, not measured speeds. On these machines the time for a cell changed by up to 28% between
consecutive runs, and tiles stay for months.
