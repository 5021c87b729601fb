# The baseline

The tag `baseline` is commit `1d1f006c5ddc`, the first on which both reference benchmarks ran to the end with right
answers. To measure it again, check it out elsewhere, run `scripts/setup --dev` there, and pass
`--environment THAT/.venv` to a benchmark.

It is not a naive first version. The tile store, partial fills, the direct shard writer and replication were designed
in before anything ran, because retrofitting them would have changed every record. So the ratio of later figures to
this one shows tuning only. What the design choices gain is measured in tile-encoding.md, pixel-path.md and fill.md.

## reference-pixels

100 cells, 48 dates, 12 bands, one node with 16 pinned cores of an otherwise idle 32-core AMD EPYC VM, one run.

| Run | Every date: wall s / CPU-s a cell | Monthly: wall s / CPU-s a cell |
|---|---|---|
| First touch (11.5 GB fetched) | 22.5 / 2.54 | 16.5 / 1.71 |
| Resident | 4.5 / 0.61 | 2.7 / 0.33 |
| Resident, cold page cache | 16.2 / 0.74 | 6.6 / 0.42 |
| One cell | 0.56 / 0.56 | 0.37 / 0.38 |

## reference-count

3,999 cells, 100,451 granules, 4 nodes with etcd on 8 pinned cores, 150 ms link, a 5 s outage and permanent gaps. One
run, on a machine whose load average was 40 to 60, so the wall times are pessimistic.

| Measure | Value |
|---|---|
| Prefetch of two thirds of the scenes | 289 s, 768 CPU-s |
| Submit acknowledged | 0.43 s |
| Build, filling the last third | 406 s, 1,709 CPU-s |
| Cells | 3,530 done; 469 failed as `imagery_missing`, all in the fetch plan |
| Round trips for submit, wait and the fetch plan | 4 |
| Bytes fetched twice; requests answered 429 | 0; 0 |

The profile was not where we guessed. With 12 x 11 px cells the pixel kernels were minor: one fetcher process limited
the fill (3.5 ms a granule), and each node's daemon used 2.5 times the CPU of its workers.
