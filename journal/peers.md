# The peers

## The problem

The research gave tuned odc-stac with Dask 4.4 (every date) and 3.5 (monthly) CPU-seconds a cell for 24 dates, and a
source-major rasterio script 2.0 and 1.6. Those runs used other data, so a ratio against them would mean little.
`python -m benchmarks.compare_peers` runs all three alternately, on the same files and pinned cores, and checks sampled
cubes and predictions of each against one oracle.

## What the peers are given

From the research: each resolution read on its native grid and repeated, not warped; processes, not threads; chunks of
a month by 3,000 px; a sorting-network median; Blosc LZ4. Added here, and not measured one by one:

- Scenes with `eo:cloud_cover` 100 are skipped, as any expert would.
- Masks and medians are computed at 20 m for the coarse bands, one cell at a time, so that the planes stay in cache.
- Values are uint16 with nodata 0, so masking is a multiplication. They decode to the same reflectances.
- The model runs on the arrays in memory. nearcube reads its cube back in another process.
- Dask's workers are forked after the imports, with its profiler off.

The peers also read local files from the page cache, handle only one aligned tile, and write no checksum, clear count,
spatial coordinate or fsync. nearcube's first touch fetches over HTTP. Against that, the peers' times include start-up,
while nearcube's daemons are already running; start-up is reported alone so that it can be subtracted.

## Tuning

25 cells, 36 dates, monthly, 3 processes, alternating, load average 30 to 90. CPU-seconds of each run; each row is one
change from its base.

| Variant | Runs | Median against base |
|---|---|---|
| Source-major, base | 45.9, 46.4, 49.7 | |
| glibc keeps large buffers (`MALLOC_MMAP_MAX_=0`, no trimming, one arena) | 41.2, 43.8, 40.4 | -11%, adopted |
| `GDAL_CACHEMAX=16` | 40.9, 46.2, 44.4 | -4%, within noise |
| `OPENBLAS_NUM_THREADS=1` | 42.4, 46.1, 44.8 | -3%, within noise |
| Blocks of 3 x 3 cells, not 5 x 5 | 55.5, 63.7, 58.8 | +27% |
| odc-stac, base | 67.2, 61.4 | |
| odc-stac with the glibc settings | 60.1, 58.1 | -8%, adopted |

In a profile of the script, `dataset.read` has 45% of the samples, and no other line has more than 7%. Tuning the rest
therefore cannot gain much more than a factor of two. Blocks larger than 5 x 5 were not tried, because the region had
only 25 cells; `--block-side 10` would decode fewer edge blocks twice but leave only 8 tasks. `py-spy --native` crashed
on this process tree, so the profile has Python frames only.

## First comparison

Commit 4b4e46c, seed 2, 25 cells, 24 dates, 4 cores, three alternating runs, load average about 40 to 70. This is a quarter of
the reference area and half of its dates. CPU-seconds for the whole job:

| | Every date | Monthly |
|---|---|---|
| odc-stac with Dask (start-up alone: 5.7) | 46.2, 43.5, 48.5 | 38.3, 43.6, 43.9 |
| Source-major (start-up alone: 1.7) | 31.7, 34.5, 34.3 | 31.5, 26.8, 29.7 |
| nearcube, first touch | 25.7, 28.5, 27.7 | 23.6, 20.4, 21.7 |
| nearcube, resident | 5.5, 4.9, 5.1 | 3.5, 3.9, 3.8 |

| Ratio of medians, CPU (wall) | Every date | Target | Monthly | Target |
|---|---|---|---|---|
| odc-stac over resident | 9.1 (10.4) | 8 | 11.4 (15.4) | 10 |
| The same without odc-stac's start-up, CPU | 8.0 | | 9.9 | |
| Source-major over resident | 6.7 (6.8) | 4 | 7.8 (9.9) | 5 |
| odc-stac over first touch | 1.7 (2.2) | 3 | 2.0 (2.4) | 3 |

First touch misses its target. The wall ratios flatter nearcube here: other programs shared the cores, and the script
had only four unequal tasks for four cores.

**A wrong guess:** that the research's figures were the peers' best. Per cell these peers take 1.8 and 1.7 (odc-stac) and
1.4 and 1.2 (script) CPU-seconds. Dividing by the old odc-stac figures would have doubled the claimed advantage.

## Second comparison

Commit b761ac8, seed 21, otherwise as above; the load was about 30. CPU-seconds:

| | Every date | Monthly |
|---|---|---|
| odc-stac with Dask (start-up alone: 4.0) | 47.4, 35.6, 45.9 | 30.9, 46.0, 43.0 |
| Source-major (start-up alone: 1.2) | 37.0, 27.9, 35.3 | 20.5, 26.3, 27.1 |
| nearcube, first touch | 28.3, 18.2, 24.8 | 17.5, 22.5, 20.7 |
| nearcube, resident | 4.7, 3.9, 6.1 | 2.3, 3.5, 3.4 |
| odc-stac over resident, CPU (wall) | 9.9 (10.1) | 12.7 (13.3) |
| Source-major over resident | 7.6 (7.2) | 7.8 (8.3) |
| odc-stac over first touch | 1.9 (2.0) | 2.1 (2.2) |

First touch still misses 3. In a profile of a fill over all processes, libdeflate has 40%, writes to the page cache 16%, the
interpreter 12% and our kernels 10%. Inflating and building alone take about 85% of what the target allows ([fill.md](fill.md)).

| Attempt | Before | After | Kept |
|---|---|---|---|
| The predictor as a vector prefix sum, ms a 1024 px tile | 0.47, 0.48, 0.45 | 0.12, 0.12, 0.12 | Yes; about 2% of a fill |
| ISA-L instead of libdeflate, ms a tile | 6.8, 6.6, 7.4 | 8.0, 8.6, 7.9 | No |
| zlib-ng | the same | 7.8, 7.9, 7.9 | No |
| Packs written in aligned 1 MiB blocks, CPU-s/GB | 0.46, 0.50, 0.48 | 0.39, 0.43, 0.47 | No: under 1% of a fill |

Not built: an inflater that interleaves several tiles without branches. By instruction counts it could gain 1.5 times on an idle
core and nothing beside a busy hyperthread. Scattered cells and JPEG 2000 are unchanged. A lone cell touches 8 times its area in source
blocks, which explains the factor of 6.5; JPEG 2000 was not profiled.
