# The simulated archive, the oracle and the benchmark harness

All figures are from a shared 32-core VM with a load average of 10 to 80, so wall times are pessimistic. Unless
stated otherwise each is one run.

## The problem

One archive has three very different users. Tests want a few hundred small files within seconds. `reference_count`
wants 100,000 tiny files. The full-size run wants about 2 TB, on machines with 80 GB of disk. All of them need real
COGs and a real STAC API, or the product's fetch path is not what gets tested.

## Generation

A COG's header holds every block's offset, so the first byte of a file depends on compressing all of it. Ranges
cannot be generated alone. That leaves two designs, and both are built (`python -m benchmarks.simulator_speed`):

| Mode | CPU for one full-size scene (13 files) | Disk | What is real |
|---|---|---|---|
| Rendered: a Numba kernel, libdeflate level 1 | 38 s (76 s for two scenes, 2.43 GB) | 1.2 GB | Everything |
| Pooled: SCL rendered; bands are a header and references to 4 compressed blocks for each band and month | 0.83 s (17.4 s for 21 scenes, 28.3 GB, pools included) | SCL only | Layout, sizes, entropy, masks |

Pooling is 46 times cheaper. Serving costs 0.33 CPU-s per GB, and one server process sent 2.8 GB/s over four loopback
connections. Extrapolated, the full-size archive costs at most 1.8 core-hours of masks and 11 core-minutes of
serving, against 80 core-hours when rendered. Pooling is not the default, because its bands show neither the clouds
nor the labelled fields, and because a declared checksum would mean hashing every byte.

`reference_count`'s 106,015 rendered granules (3.3 GB) take 42 to 48 s on 6 to 8 processes, and `--cache` keeps them.

Other decisions, made by reasoning and not by comparison:

- **Own TIFF assembly, not GDAL's COG driver.** The driver cannot take compressed blocks. The files keep GDAL's 4-byte
  leader and trailer around each block, because a range coalescer that merges only touching ranges would pass a test
  without them and fail on real files. They pass `rio-cogeo`'s strict validation.
- **One server process, forked generators.** The connection cap and the log need one point of order. The slot is
  released before the last chunk is written; otherwise a client that respects the cap could still get 429.
- **Pixels are functions of position.** Clouds are evaluated at the corners of the 60 m pixels, which all bands and
  tiles of a zone share, so overlaps agree exactly. But agreeing tiles hide a wrong mosaic order, which is why
  `tile_variation` exists and the pixel tests turn it on.
- **Noise sets the compression ratio.** A triangular noise gain of 0.55 gave 1.45 on a clear red block, and 0.45 gives
  1.47. Real 10 m bands measure 1.3 to 1.7.

## The delay proxy

Sleeping after each read would cap a connection at one buffer per delay. The proxy instead timestamps chunks into a
queue. It carried 415 MB/s on four connections at 150 ms, sharing an interpreter with the client. It has no slow start,
so it flatters large uploads on new connections.

## The oracle

It was written from the design and the two mosaic and cube rules, without reading `raster/` or `tiles/`, and before
docs/cubes.md existed. On the first complete run 29 of 34 tests passed, with no tolerance: cross-zone cells, other
grids, buffers, indices, gap filling, updates and odc-stac. The five differences were two rules that were not yet
written down: bilinear leaves out masked neighbours, and `clear_count` without a mask follows the first band. Both went
into the oracle from the document.

Random request sequences on one store (`test_pixels_random.py`) found what the fixed cases missed:

- **A product bug**, on 7 of 8 seeds. The bilinear radius came from the ratio of the nominal resolutions. A "15 m"
  EPSG:3857 pixel is 5.4 m on the ground at latitude 69, so an upsample was blurred like a downsample, and about 80% of
  the pixels differed. Putting the nominal ratio into the oracle removed those differences, which confirmed the cause
  from outside. The fixed cases used only projections with a scale near 1. After the fix, 6 of 6 seeds passed.
- **An oracle bug.** It added nearest's 1e-8 tie-breaker to the bilinear positions too, which moved exact halves. The
  same failure showed that "one unit" is not the bound after a second half-to-even rounding: 0.5 gives 0 and 1.5 gives 2.

## The harness

- **CPU accounting.** The daemons detach, and workers exit. The cluster therefore starts under a child subreaper, and
  the sum over its tree includes every reaped process. Polling process ids would lose short-lived ones.
- **Peak memory** is the kernel's high-water mark, reset through `clear_refs`, so no spike falls between samples.
- **Wrong guess: pin to the last N cores.** Two benchmarks at once then shared the same cores. It now takes the idlest.
- **Wrong guess: measure the second copy on a later cluster.** On 9 cells that gave CPU ratios of 1.94 (every date) and
  0.82 (monthly); a ratio below 1 can only be noise. The two clusters now run alternately.
- **The oracle dominated the run time.** Checking one 2 GB cube took about two minutes, and in a profile of a smaller
  cube 73% was opening files and inflating whole blocks. Time steps now run in threads; that gain was not measured alone.
- `--environment` restarts the benchmark in the other interpreter, so that version's simulator runs too. Results are
  comparable only while `GENERATOR_VERSION` is equal in both.
- `reference_count` plans 100,451 granules on seed 0, 12% more than the reference request. It was sized by the scenes
  that touch the region, but whole cells reach further.
