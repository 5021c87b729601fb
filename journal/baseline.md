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

## The final code against it

docs/performance.md has the figures. They were taken on `8c15cbe` (against the baseline, cold builds, slow corners, two
nodes), `39381d8` (peers, reference-count, commands) and `85c0c13` (planning, roofline). Between those commits only the
scheduler, gc, the etcd watch and the runner's handling of a full disk changed.

- CPU time fell by 6 to 38% everywhere, but two wall times rose: every date with a cold page cache (10.6 to 16.3 s) and
  monthly first touch (16.5 to 20.7 s). Neither was profiled. The candidates are the changed write path, and the short
  fill queue that a job has until the archive's speed is known.
- At 25 cells and 24 dates, every-date builds measured 9.9 times odc-stac. At the full 100 cells and 48 dates they
  measure 6.4. The same build took 0.39 CPU-s a cell on the idle machine with pooled imagery and 0.61 beside other work
  with rendered imagery, so the small run flattered us and the cost of writing 10 GB of fresh pages probably dominates.
- The cold build was 3.04 times faster than whole files on the seed that it was tuned on, and 2.56 on a new one.
- With 28 cores the baseline did not finish reference-count within 540 s, for a reason that we did not look for. Its
  run included generating the archive, about 40 s, which the final code's 199 s did not.
- The roofline's read rate varied from 2.6 to 15 GB/s between runs, which moves the ratio more than any change did.

## Node memory

On 200 nodes, machines with two workers used 3.1 to 5.7 GB and four disappeared. Twelve fills and builds of 64
full-size cells and 60 dates on two TLS nodes did not reproduce it: each daemon rose from 99 to 175 MB in five rounds
and to 193 MB after twelve, and ingest processes stayed below 380 MB. If the growth is ours, it depends on the number
of peers. It remains unexplained.
