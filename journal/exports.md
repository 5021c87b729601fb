# Getting results out: download, exports, the client and the status page

A laptop 150 ms away must collect 4,000 cells without a round trip for each, and never end up with a partial cube or
two requests' results in one directory.

All figures are from a shared 32-core machine at a load average of 20-70, so single runs vary by up to 2x. Where three
values are given they are all the runs. Repeat them on a quiet machine before quoting them.

## Making a downloaded cell durable

A cell is staged, synced and renamed. Without the sync, a power cut could leave a renamed cube with empty chunks. A
12-band cell is about 100 files and directories. `experiments/exports/compare_syncs.py`, two nodes on loopback, seconds:

| Method | 400 cells, 19 MB | 25 cells, 1.5 GB |
|---|---|---|
| fsync each file, 1 thread | 24.2, 20.0 | 7.5, 4.0, 4.2 |
| fsync each file, 16 threads (first version) | 25.1, 15.5, 23.3 | 3.6, 2.7, 3.3 |
| One `syncfs` for each batch of complete cells | 4.3, 5.0, 4.5 | 2.0, 3.4, 1.9 |
| No sync (unsafe) | 7.2, 3.5, 3.2 | 1.2, 1.9, 1.3 |
| Roofline: `cp -r` of the result, then `syncfs` | 3.7, 7.0, 3.2 | 1.2, 2.0, 2.1 |

- Wrong guess: that 16 threads would share journal commits and hide the fsyncs. They did little for small cells.
- `syncfs` alone had a cost elsewhere, which only the command benchmark showed: it waits for every program's dirty pages.
  After a build on the same machine, `download --predictions-only` of 4 cells went from 1.2 s to 2.7, 3.1 and 3.3 s.
- Chosen: fsync a batch of up to 200 entries, `syncfs` a larger one. A slow fsync makes the next batch larger, so a bulk
  download switches by itself. The small case is back at 1.1 s. In a later, quieter series the bulk cases took 3.6, 3.9,
  2.9 s (`cp`: 2.4, 2.2, 2.5) and 3.6, 2.0, 1.8 s (`cp`: 1.5, 1.4, 1.5; always `syncfs`: 1.7, 1.6, 1.7).

## What "another request's results" means

One job identity for the whole directory would refuse the natural sequence download, import the missing imagery, retry,
download, because the failed cells' stamps change. So each cell has a receipt with its stamps, renamed into place with the
cell, and a directory is accepted if every cell in it is also a result of the new job. There is no option to replace
cells: GIS programs write their own files beside a raster, and a new directory costs nothing.

## The mosaic writer

`experiments/exports/compare_mosaics.py`: 600 x 550 px class maps, CPU-seconds, alternating. The alternative writes a sparse
uncompressed GeoTIFF and copies it with GDAL 3.10's COG driver.

| Cells, extent | Quadtree over the tiles with data | GDAL |
|---|---|---|
| 400 in 20 x 20 | 2.5, 2.3, 2.4 | 1.7, 2.3, 1.8 |
| 40 in 100 x 100 | 0.7, 0.4, 0.6 | 3.3, 3.2, 3.9 |
| 40 in 300 x 300 | 0.6, 0.5, 0.6 | 19.2, 17.7, 17.2 |
| 4,000 in 64 x 64 | 18.4, in 209 MiB | not run |

GDAL's time follows the extent even with `SPARSE_OK`, and it needs an uncompressed scratch copy. Ours is 30x faster for
scattered fields and about 1.3x slower for a dense block, where it also checks every cell's layers and legend. The same
writer now encodes the cells' own COGs.

| Change, 400 dense cells | CPU-seconds |
|---|---|
| First version | 3.4, 3.5, 3.2 |
| Open cells with `GEOREF_SOURCES=NONE`; the manifest has the grid | 3.0, 2.8, 2.8 |
| Then skip the scan for a free nodata value when all cells declare the same one | 2.5, 2.3, 2.4 |

The scan remains for integer models without nodata: assuming 255 would erase a real class. Repeated runs also showed
100 MB more resident memory each time, because the cell cache was in a reference cycle; it is now cleared explicitly.

A float mosaic costs about 55 ms a cell, mostly in Deflate, so up to 8 threads compress its tiles. The writer alone, 4,096 x 4,096 px:
1.60, 1.78, 1.62 s before and 0.36, 0.34, 0.46 s after, with about the same CPU and identical bytes. Reading and warping the cells still
use one core.

Cells of two UTM zones overlap. Per-field statistics subtract the outlines of the cells that precede a cell, instead of
cutting at the zone's meridian. That also works for custom grids that overlap, and uses the other zone's cell where one
failed. `coverage` exists because a field half under a failed cell would otherwise look complete.

## Commands over the 150 ms link

`benchmarks/commands.py` puts the controller and the nodes behind delay proxies. Medians of three, in seconds. Round
trips include TCP handshakes, are summed over parallel connections, and were equal for both sizes.

| Operation | 4 cells | 40 cells | Round trips |
|---|---|---|---|
| `status`, `cells`, `jobs` and the other single calls | 0.6-0.7 | 0.6-0.7 | 2 |
| `submit` | 0.75 | 0.76 | 2 |
| `submit --wait`, resident | 1.07 | 2.66 | 3 |
| `download` (two runs, final sync method) | 1.1 | 1.8 | 6 |
| `export` to a table or STAC | 1.4-1.5 | 1.4-1.5 | 7 |
| `export` to a float mosaic | 1.7 | 3.7 | 7 |
| `sample` | 2.3 | 4.2 | 9 |
| `open_cube` | 0.81 | 0.81 | 12 |
| Loading all 12 bands of a cube | 2.8 | 2.3 | 13 |

- `open_cube` first took 1.4-1.9 s, because xarray reads the metadata and each coordinate in turn. They are now read in
  parallel. Loading still costs a round trip for each band, since xarray loads variables in turn.
- Start-up, median CPU ms of five, against 22 for a bare interpreter: 2,570 with every library imported; 323 with imports
  inside the commands; 304 importing only the invoked command's module, which gained less than expected; 240 with
  `gc.freeze()` before exit. Without cached bytecode the 304 was 492, so an installer should compile it. What remains is
  mostly Typer and urllib3. Progress is drawn without Rich to keep it out of `wait`.

## The status map

At 100,000 cells in headless Chromium, a canvas path for each cell took 284, 294 and 327 ms a frame. The page instead
scan-converts the cells into a buffer of cell indices when the view changes, and colours that through a palette: the
median frame while zooming was 18.6, 17.1 and 18.9 ms (worst 61 ms; the display limit is 16.7). The buffer also answers
clicks. WebGL was not tried.

## Cubes for GDAL 3.10

The guess was that GDAL 3.10 lacks only sharding. With one file for each chunk it still failed, with "Unsupported codec: bytes", which
the final Zarr v3 specification requires. Zarr v2 takes the same Blosc frames, so `download --zarr-format 2` splits the verified shards
while they are staged and rewrites the metadata. GDAL then finds the CRS, position, scale and nodata value. Readers of v2 mask the fill
value, which would turn a `clear_count` of 0 into NaN, so counts and flags have no fill value and all of their chunks are written.
It is not the default because a cube of 48 dates takes up to 576 chunk files instead of 12 shards.
