# Tile encoding

Decision: source pixels are decoded once, at ingest, into bit-packed blocks of 64 px. The archive's bytes are not
kept. The format is in docs/formats/packs.md.

All figures are process CPU time on one core of a shared AMD EPYC (Zen 5) VM whose load was 30-60 on 32 cores.
Absolute rates varied by up to 1.7x between runs, so compare within a table only.

## The problem

The research prototype spent 1.7 of its 2.0 CPU-seconds a cell in inflate when it read a cell from COGs: a
600 x 550 window touches 8 times its area in 1024 px blocks, at 380 MB/s. Decoding once for a group of cells left
0.5 s, and Blosc LZ4 in small blocks 0.1 s. The research recommended keeping the COGs, because re-encoding "pays on
the third read".

## Codec

`experiments/tile-encoding/codecs_table.py`, 64 px blocks without nodata. Rates are MB/s of pixels on the 120 m
series; the library codecs include one Python call for each block.

| Codec | Ratio, real 10 m patch | Ratio, real series at 120 m | Ratio, simulator | Encode | Decode |
|---|---|---|---|---|---|
| DEFLATE with predictor | 1.45 | 1.20 | 1.40 | 76 | 285 |
| Blosc LZ4, byte shuffle | 1.34 | 1.07 | 1.41 | 485 | 1,450 |
| Blosc LZ4, bit shuffle | 1.45 | 1.28 | 1.51 | 561 | 1,104 |
| The same in 128 px blocks | | 1.29 | | 1,079 | 2,030 |
| Blosc zstd 1, byte shuffle | 1.57 | 1.24 | 1.62 | 158 | 273 |
| **Row differences, bit-packed** | **1.70** | **1.31** | **1.72** | **3,649** | **13,184** |

The real 10 m patch is only four blocks, and the 120 m series comes from lossy JPEG 2000, so the ratios are thin
evidence. On the simulator's whole scenes, packs take 644 MB where the COGs, without overviews, take 716 MB.

I expected to trade size for speed, and there was no trade. Sensor noise has no repeats for LZ4 to find. All the
redundancy is in the high bits, and a bit width for every 16 pixels removes it while a field edge widens only its
own vector. Design points:

- Differences are taken from the row above, not the pixel to the left, so decoding needs no prefix sum in a vector.
- Widths are 1-16, never 0. They fit 4 bits, and one arithmetic shift both extracts and sign-extends a value. The
  price is that constant areas, such as masks and the outside of a swath, shrink only 13 times.
- Wider types are split into 16-bit planes, so one kernel serves every type.

## Checksum

A kernel cannot call the xxhash package, and the CRC instruction is not portable. Each block therefore has a
weighted sum of its 32-bit words, seeded with the granule and the block id. Written as a plain loop it took longer
than decoding the block (4.8 against 3.1 ms a cell). Explicit vector code gained 3-7 ms a cell.

## Block size

Median CPU ms a cell, variants alternated on one core.

| Block size | Monthly | Whole range | Pack size | Cells of 30 x 27 px | Pack size |
|---|---|---|---|---|---|
| 64 | 77.2 | 52.8 | 644 MB | 25.3 | 886 MB |
| 32 | 82.3 | 57.9 | 654 MB | 23.1 | 879 MB |
| 16 | | | | 24.8 | 939 MB |
| 64, 32, 16 for 10, 20, 60 m | 79.5 | 56.5 | 644 MB | | |

I guessed that 32 px would win, since it decodes 1.11 instead of 1.24 times the window. It doubles the number of
reads, and lost. Rasters under 1024 px wide get 32, others 64, or less where that does not divide the source's blocks.

## At ingest, as a cache, or not at all

`experiments/tile-encoding/season.py 7`: nine full-size cells, 24 dates, three alternating runs. The table has CPU
ms a cell spent on tiles in the median run. A new model reads no tile. The builds add 157 ms to each row.

| Store | Cold build, 6 bands | Later dates | Other 6 bands | Overlapping region | Other composite | Season (all runs) | Disk |
|---|---|---|---|---|---|---|---|
| **Re-encode at ingest** | 382 | 91 | 119 | 5 | 7 | **470, 604, 629** | **574 MB** |
| Cache from the second read | 313 | 69 | 99 | 411 | 147 | 935, 1039, 1083 | 1203 MB |
| Keep COGs only | 288 | 67 | 94 | 334 | 414 | 1162, 1197, 1212 | 629 MB |

The two alternatives are models, not second builders: they run the real inflate and predictor once for each group,
which is their best case, and they are not credited the roughly 10 ms of a 12-band build that reading packs costs.
The cells cover most of the tile.

Ingest costs about 20% more on imagery that is read exactly once (3-45% in the three runs), when the CPUs are waiting
for the archive anyway. It has paid back a quarter of the way into the second read, because this encoder is 10 times
faster than the inflate before it. It also needs the least disk, and leaves the builder with one format and no
need to process cells in groups. Nobody gains enough from the others to justify a switch.
