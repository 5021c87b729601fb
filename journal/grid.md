# Requests, regions and cell selection

## Problem

Cells are selected before a submission is acknowledged, because a region past 100,000 cells must be refused
within a second, and the acknowledgement has 1.5 s in all over a 150 ms link. A region may be a box, a border
with 100,000 vertices, or thousands of scattered fields. An extra or missing cell is a wrong answer.

Figures are CPU ms on a shared 32-core machine at a load of 20 to 70, so differences under about 30% are noise.
`python -m benchmarks.grid_selection` repeats the end-to-end ones.

## Selection

- **Exhaustive:** a box for every cell in the region's bounds, an STRtree, one query.
- **Quadtree:** every polygon descends from the level at which 2 x 2 blocks cover it, all polygons in the same
  arrays. Interior blocks are not tested again, and a polygon inside one cell is never tested.

Selection alone, alternately, three runs each, with equal cell counts:

| Region | Cells | Exhaustive | Quadtree |
|---|---|---|---|
| Box over two zones | 4,016 | 19, 6, 6 | 7, 7, 7 |
| Box over four zones | 98,522 | 203, 125, 128 | 83, 92, 66 |
| One polygon of 100,000 vertices | 3,813 | 26, 24, 23 | 23, 23, 23 |
| 20,000 fields | 10,603 | 61, 95, 87 | 21, 22, 21 |
| The same, cells of 60 x 55 px | 71,454 | 2,178, 2,369, 2,145 | 260, 281, 219 |

The guess that the exhaustive search would be slow on a detailed border was wrong: a prepared geometry makes it
equal. The quadtree is kept because the exhaustive cost follows the bounds, which no limit restricts, and
because interior blocks give a lower bound on the count at coarse levels: the whole world is refused in 11 ms.

`select_groups` end to end, before and after polygons were built with one Shapely call instead of two for each
part, and normalized only when invalid (the two changes were measured together):

| Region | Before | After |
|---|---|---|
| 4,016 cells | 41, 17, 16 | 26, 10, 10 |
| 98,522 cells | 268, 285, 284 | 175, 242, 162 |
| 20,000 fields of 21 vertices | 946, 1,026, 1,069 | 669, 805, 834 |

The first two rows do not use the changed code, so they show the drift in load, and the gain in the third is
within it. The evidence for the change is the profile, in which the removed calls took 0.5 s of 1.0 s. What
remains is mostly the conversion of nested lists. WKB on the wire would remove that, but would make the client
import Shapely for GeoJSON.

## Exact edges

A bbox on cell edges must select no neighbour.

- Cells are shrunk by 1e-5 px, far more than PROJ's round-trip error.
- Clipping to a zone in degrees adds vertices on chords, about 2 cm off the true edge for 1 km segments, which
  would select an extra row. A region given in a zone's own CRS is therefore clipped in that CRS.
- Failed: densifying the edges of custom grid cells, as for regions. A 6 km UTM cell saved as four corners in
  degrees came back 551 px high instead of 550, because its edges bulge. Custom cells use their vertices only.

## Groups

A regular group's key holds the CRS, resolution, cell size and position. A custom grid has no such arithmetic,
so its key is the digest of the GeoBoxes of all members, selected or not. Editing a grid file then changes keys
and cannot serve one cell's tiles for another.

## The request

- PyYAML's constructors read `1e-3` as text, `010` as 8, `no` as false and version `1.10` as 1.1, and keep the
  last duplicate key. Each would silently change a stamp or a model's argument. Values are built from parser
  events instead, which also gives an exact bound on alias expansion.
- `params` are not normalized: `10` and `10.0` can give a model different results.
- 102 re-saved or re-typed variants of a YAML request, a JSON request and a GeoJSON region: 65 gave the same
  submission, 34 were refused with a message (ambiguous dates, invalid syntax, bad values), and 3 changed the
  type of a model parameter, which is passed on as written. None crashed.
- Client cost with GeoJSON: 190 to 260 ms of imports and 43 to 54 ms of work. With a GeoPackage, importing
  pyogrio takes a further 0.8 s of wall time, 0.47 s of it for GeoPandas, which pyogrio imports and we do not
  use; reading 100 parcels takes 70 ms. Not fixed: hiding GeoPandas from pyogrio would break it for a user of the
  Python client.
