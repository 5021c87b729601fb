# The pixel path

Decision: one cell at a time, through table-driven Numba kernels written with explicit SIMD vectors, into Zarr
shards whose Blosc frames we encode ourselves.

## The problem

With everything local, the time goes into pixels. For 24 dates and 12 bands of a 600 x 550 px cell, the research
measured 4.4 (every date) and 3.5 (monthly) CPU-seconds for tuned odc-stac, and 0.40 and 0.20 for a prototype, whose
largest parts were the output codec (118 ms), reading the cube back (72) and decoding tiles (55-68).

## How it was measured

Process CPU time on a shared AMD EPYC (Zen 5) VM at a load of 30-60 on 32 cores. The same code varied by up to 1.7x
from minute to minute, and the first comparisons, which alternated whole runs, showed nothing. What worked was one
long-lived process for each variant, all pinned to the same core, taking turns cell by cell: 5 cells x 5 rounds.
Differences under 3% are still noise, and under 15% across zones. Nothing here was measured on an idle machine.

## Result

`python -m benchmarks.roofline --seed 13`, a seed not used for tuning; each case is checked against the NumPy
reference. CPU ms a cell: median (best-worst) of 5. "Predict" opens the cube, runs the maximum-NDVI model on two
bands and encodes the COG. "Bound" is the time to read the needed blocks from the page cache, copy each decoded and
encoded byte once, and write the cube, at rates measured in the same run.

| Case | Build | Predict | Bound | Read MB | Written MB |
|---|---|---|---|---|---|
| Every date | 74 (69-99) | 26 | 21 | 38 | 46 |
| Monthly median | 63 (52-82) | 18 | 10 | 38 | 14 |
| Monthly mean | 49 (39-71) | 13 | 10 | 38 | 14 |
| Whole-range median | 65 (51-67) | 9 | 6 | 38 | 3 |
| Monthly, gap filling | 74 (56-80) | 14 | 10 | 38 | 14 |
| Monthly, no mask | 76 (62-91) | 15 | 12 | 55 | 14 |
| Monthly, Landsat's scale factor | 54 (51-61) | 12 | 9 | 38 | 12 |
| Monthly, bilinear | 148 (133-166) | 11 | 12 | 38 | 21 |
| Monthly, every scene from another zone | 131 (123-221) | 14 | 10 | 38 | 16 |
| Both | 346 (304-403) | 9 | 12 | 39 | 21 |
| 30 x 27 px, 325 scenes, monthly | 23 (21-26) | 2.5 | 0.9 | 5 | 0.2 |
| The same, every date | 32 (23-32) | 8.5 | 1.4 | 5 | 1.3 |

That is 4.0 and 2.5 times the prototype's speed, though on other data and with a lighter model. **It misses the
target of 1.5 times the roofline**: builds take 3.5 and 6 times the bound. The bound allows nothing for arithmetic.
A monthly build's profile is flat: read, verify, decode and place 27%, medians 17%, the interpreter and NumPy 18%,
the operating system 19%, output encoding 12%.

## The design

- **Explicit vectors.** `kernels/simd.py` gives Numba a vector type that LLVM maps onto the CPU. Planes are padded
  to 16 columns, so there are no remainder loops. With code generation restricted to AVX2, the golden digest is
  the same, and single runs took 0.8 (monthly, so noise), 1.5 (every date) and 1.7 (bilinear) times as long.
- **Tables, not calls.** Python writes one record for each (scene, band) and a kernel runs them all. Small cells
  batch up to 128 days in a call.
- **Work grids.** Rows and columns that read the same source pixels are computed once, and repeated in the
  encoder. This finds the 20 m grid without a special case. Where it cannot apply (bilinear, across zones), medians
  take 35 instead of 11 ms.
- **Masked blocks are skipped**, which saves 20-32% of the bytes at 40% cloud. The fill asks the same kernel which
  blocks to fetch, and the tests build from exactly those blocks.
- **Across zones**, positions are interpolated from a lattice with a node every 16 px, and only pixels within the
  error bound of a pixel edge go through PROJ. That equals an exact warp.

## Output codec

The cube must use standard codecs, but nothing says who writes them. Our encoder emits Blosc frames whose only LZ4
match candidate is the row above. One every-date cube, 174 MB without its empty chunks, from full-size planes:

| Encoder | CPU ms | MB |
|---|---|---|
| Blosc zstd 1 | 536 | 46.4 |
| Blosc LZ4 5 | 133 | 50.8 |
| Blosc LZ4 1 | 163 | 54.7 |
| **Ours** | **61** | 59.7 |

Inside a build ours takes about 38 ms, since repeated rows are never expanded. The cost is cubes that are 18% larger than
with Blosc's LZ4, on disk and on the network. With minimum matches of 4, 8 and 16 bytes, a build took 111, 102 and
94 ms and wrote 57.6, 59.4 and 62.5 MB. At the research's 1.5 ms for each replicated MB, 8 and 16 nearly tie, so the
smaller stayed.

Reading all 12 bands back takes 107 ms through `open_cube` and 1,103 ms through `xarray.open_zarr`; opening takes
1.8 against 25 ms. A float32 prediction COG took 33 ms with Deflate 3 (1.41 MB), half as long as building the
monthly cube, 8 ms with zstd 1 (1.43 MB) and 3 ms with zstd -1 (1.66 MB). Floats now use -1 and integers 1.

## Each later change by itself

Median build ms without the file write. Each row adds one change to the row above.

| Change | Monthly | Every date | Whole range | Bilinear | Cross-zone |
|---|---|---|---|---|---|
| First version | 74.2 | 78.3 | 80.0 | 270 | 185 |
| Checksum in explicit vectors | 67.2 | 74.9 | 75.9 | 269 | 192 |
| Shuffle both bytes in one pass; copy repeated rows | 62.0 | 60.9 | 74.4 | 260 | 169 |
| Classify SCL with a 16-entry permutation | 58.9 | 61.8 | 72.5 | 243 | 186 |
| Share block flags between bands on one grid | 57.8 | 61.5 | 71.1 | 229 | 150 |
| Decode and place one row of blocks at a time | 57.5 | 59.6 | 71.7 | 226 | 151 |
| Separable bilinear | 58.6 | 61.0 | 70.7 | 108 | 152 |

Row-by-row decoding gains no measurable time. It stayed because a coarse grid then does not hold a whole window.

- **Cross-zone bilinear, 516 to 357 ms.** The assembly showed that LLVM had hoisted the lane indices out of the tap
  loop, and then went through the stack instead of emitting a permutation. Shifting the indices instead of the
  pointer restored it.
- **A worker's first small cell of a group, 111 to 61 ms** (84-130 and 41-74; the following cells take 11-21). The
  benchmark had hidden this by warming its caches: most of it went into `ndarray.ctypes` and structured
  arrays for 2,500 layers. One `struct`-packed table for each scene halved it. The table above is still for warm cells.

## What failed

The first two are in `experiments/pixel-path/`, as patches against the code of the last row above.

| Attempt | Guess | Measured |
|---|---|---|
| Read and reduce the stack in slices that fit the L2 cache | 20% faster, as medians looked memory-bound | Monthly 58.6 to 61.3, bilinear 108 to 116, cross-zone 152 to 218. Only the whole range gained, 70.7 to 62.3 |
| LZ4 in two branch-free passes | Three times faster, as it looked bound by mispredictions | Every date 106 to 116, and 61.0 to 60.6 in a second run |
| A branch-free gather from three vectors across zones | Twice as fast | Nearest 146 to 149, bilinear 555 to 799 |
| Unrolling the four bilinear taps | 30% faster | 357 to 372 |

Three of the four bet on mispredicted branches. A likely reason that they lost is that a busy sibling hyperthread
fills those stalls, so only the instruction count matters; an idle machine may rank them differently.

## Second round

The tables above are from before this round. The method is the same, with 4 cells x 5 rounds and no file write. Each
row adds one change, and all but the last wrote identical bytes. The two columns ran under different loads.

| Change | Monthly, ms | Every date, ms |
|---|---|---|
| Before | 40.8 (39.8-61.4) | 90.0 (82.8-90.7) |
| Convert and place 64 pixels at a time, not 16 | 39.6 (37.7-57.9) | 88.1 (80.0-89.3) |
| Average the middle values in integers | 39.5 (37.7-55.3) | 88.1 (85.1-89.2) |
| Sort up to 7 dates in registers | 34.0 (32.6-49.9) | 87.3 (84.4-89.8) |
| Shuffle 64 pixels at a time | 34.4 (33.1-50.1) | 85.0 (81.2-86.5) |
| Store equal columns once (a separate run) | 34.6 to 33.9 | 92.0 to 78.8 |

- **Equal columns: 20% fewer bytes**, 48.3 to 38.7 MB and 14.1 to 11.2 MB. The row above found a 20 m band's repeated rows, but its
  repeated columns are too short for an LZ4 match. A Blosc frame states its own element size. With a pair of pixels as the element,
  the shuffle makes the second half of each block a copy of the first, which is one match. I expected to trade CPU for bytes,
  and both fell. By the ratio above, cubes are now about 5% smaller than with Blosc's LZ4. Grids whose columns do not pair up,
  and gap-filled cubes, do not gain.
- **Cross-zone bilinear, 410 (395-412) to 314 (305-323) ms.** Two horizontal neighbours are one 32-bit load, and the nearest
  pixel is one of the four, so two gathers replace five. That change alone, in a noisier series: 542 (379-599) to
  428 (304-454). It remains the slowest corner. Cross-zone nearest fell from 190 to 146 through the rows above.
- Wrong guess: that vectors four times as wide would matter. They gain 2-3%, the size of the noise.
- Not kept: 3 or 6 dates in a call for full-size cells (76.7 against 76.5 and 78.3), and high malloc thresholds in the
  worker (cross-zone 151 to 146, for up to 128 MiB more in each worker).

### Both bounds

The first bound counts no arithmetic. The second replaces its copy by checksums, decoding, medians and encoding, at the rates
that they reach in the L2 cache: 65, 25, 37 and 2.5 GB/s. The last three are our own kernels, so it is a lenient bound.
Four cells of seed 5, one series at a load of about 35:

| Case | Build, ms | Moving bytes | With arithmetic | Build over each |
|---|---|---|---|---|
| Every date | 106 (99-111) | 21 | 36 | 5.1, 2.9 |
| Monthly | 63 (59-73) | 10 | 17 | 6.3, 3.7 |

**The target of 1.5 is missed against either.** The rates are the best of several short runs and the builds are medians, so load
inflates the ratios. Without the write, an every-date build is about 40% LZ4 encoding, 40% reading and decoding, and 20% interpreter.

### The whole system

CPU ms a cell by process, user + kernel, from `perf` and `/proc`: 16 cells, 48 dates, 4 workers, second and third job.
Before and after were separate series.

| Process | Every date, before | After | Monthly, before | After |
|---|---|---|---|---|
| Workers | 162+50, 174+69 | 148+51, 143+45 | 127+29, 106+25 | 90+24, 97+26 |
| Model runners | 56+91, 63+236 | 76+11, 70+19 | 20+4, 20+4 | 23+3, 21+6 |
| Node daemon, with fsync | 11+19, 14+22 | 14+24, 18+26 | 9+9, 11+8 | 12+12, 14+15 |
| All, with the controller and planner | 406, 599 | 340, 341 | 214, 188 | 182, 194 |

The one large cost outside the pixel path was the runners' page faults; see [models.md](models.md).

On a separate, otherwise idle virtual machine, `benchmarks.reference_pixels --seed 31 --side 6 --cores 8`, alternating a59d336 and
b761ac8, CPU-seconds a cell. The first run of a59d336 exceeded my 190 s limit and has no figures.

| | Before | After |
|---|---|---|
| Every date, resident | 0.44, 0.48 | 0.35, 0.44, 0.34 |
| The same, as a cluster's first large job | 0.39, 0.44 | 0.55, 0.38, 0.37 |
| Every date, cold page cache | 0.52, 0.67 | 0.50, 0.51, 0.45 |
| Every date, first touch | 1.77, 2.26 | 1.72, 1.78, 1.74 |
| Monthly, resident | 0.20, 0.26 | 0.27, 0.28, 0.25 |
| The same, after a prefetch | 0.26, 0.22 | 0.22, 0.22, 0.25 |
| Monthly, cold page cache | 0.30, 0.31 | 0.28, 0.34, 0.28 |
| Monthly, first touch | 1.66, 1.72 | 1.55, 1.85, 1.57 |
| MB a cell, every date and monthly | 105, 32 | 84, 26 |

Only the bytes are beyond doubt here. Equal work varied by up to 45% even on that machine, every-date builds look 10-20%
cheaper, and **monthly builds show no gain**.

Not built: giving each worker the cells of one group, to save the cold first cell. It matters for small cells on a node with
many workers, where the daemon is the limit anyway ([node-io.md](node-io.md)).

## Updates and memory

| One month added to 18, three runs | Full build, ms | Update, ms | Share |
|---|---|---|---|
| 5-day revisit | 555, 585, 359 | 80, 61, 50 | 10-14% |
| 2.5-day revisit | 696, 753, 737 | 65, 70, 68 | 9% |
| With `max_gap: 2`, neighbouring months recomputed from tiles | 883, 918, 985 | 304, 295, 351 | 32-36% |
| With `max_gap: 2`, neighbours recovered from the old cube by their flags | 1195, 1102, 638 | 182, 128, 143 | 12-22% |

Peak RSS of the benchmark process, imports included, was 281, 281 and 283 MB for every-date cubes of 24, 260 and
1,000 dates. A whole-range median took 315, 381 and 458 MB, and 2.3 s for 260 dates but 23 s for 1,000: its strips
are then thinner than a block, and the sorting network grows faster than the depth.

## Compilation

The default kernels compile in 8-13 s and load from the cache in 0.5 s, also from an unpacked wheel. Bilinear and
float32 variants compile at first use, so that the demo does not wait for them. Numba's cache needed three guards:

- It notices changes to a kernel's own file only, so each kernel's name includes a digest of all kernel sources.
- Its files are not synced, so after a power loss a truncated one would stop a node from starting.
- Two processes that save different signatures at once can pick the same file name. A bilinear call could then run
  the nearest kernel. This was reasoned from how it saves, not observed; loads now check the signature.

A cache miss now locks that kernel's cache. Four processes that started together took 65, 61 and 66 CPU-s, and now take 22, 22
and 24, in about the same wall time (18-23 against 19-24 s). The wait ends after 30 s, so a paused holder blocks nobody for good.

## Wrong answers found on the way

- The bilinear radius for coarser output first used nominal resolutions. In Web Mercator at 69 degrees north it
  blurred what was really an upsampling. The independent oracle found it. The radius now comes from the
  transformation's derivative at the centre of the source file, which is the same for every cell.
- Two packs that held one layer with different block sizes would have passed their checksums and been decoded
  wrongly. The builder now refuses one of them.

1,000 random combinations of grids, CRSs, masks, strips and composites, with poisoned buffers and guard bytes, then
matched the reference.
