# Closing the known gaps

The reviews and the acceptance run left six faults that were only documented, and one unexplained profile.

## Imported crops

A crop under an archive's item id replaced the whole asset, so cells outside it got nodata. Planning selected imports by
their own bounds, so a request far from the crop read the archive instead: one cell had two stamps.

| Option | Verdict |
|---|---|
| Refuse crops | Users could not complete a fetch plan with the part that they have |
| Fail the cells outside the crop | One import would break every other user's cells on that tile |
| Mosaic the crop over the archive's file | With a mask, a pixel belongs to the scene whose *mask* has data, so a cropped band would still leave nodata |
| Two scenes of one key, and each cell reads exactly one | Chosen; the only one built |

A cell that touches the uncovered part of the footprint reads the scene without the crops, whose version is the one
before the import. On a two-node cluster, a crop of one cell plus 100 m rebuilt 1 of 18 cells, whose values rose by the
0.01 that had been added; the other 17 were reused. Planning now takes every import of the dates if the source has an archive.

The hard part is to recognise a *whole* file. A footprint of four corners has edges that leave a 110 km tile by about
400 m at 60 degrees (computed), so a containment test would call every whole file a crop, and a fetch plan could never be
completed at a tile's edge. The declared `proj:shape` and `proj:transform` decide first, then the footprint's vertices.
A false "crop" costs only the edge cells, which read the archive or fail with a reason.

## A nodata tag beside a mask

Only a later TIFF directory shows an internal mask, so every directory is read. The price: a tiled file whose overviews
were appended after 4 MiB of pixels is fetched whole. COGs are unaffected. Reading such directories by range would need
a sparse header in packs and for GDAL, and was not built. GDAL's mask flags hide an alpha band behind a nodata value, so
alpha is found by colour interpretation. Pins digest the first directory only, as before, so they stay valid.

## The STAC export

A directory and a file cannot be renamed together. The item directory's name now has a digest of the stamps, so
replacing the collection is the one commit point. Earlier items are then deleted only if their content shows that an export
to that name wrote them.

## gc after a catalog loss

The loss was worse than reported: `gc` *before* `rebuild-index` deleted every copy on the nodes, because none had a record.
So a flag on re-indexed records, my first idea, was not enough. Nodes keep the catalog's random identity, and a node that
holds objects and finds another identity writes the key `recovery` before its first heartbeat. Restore, `catalog recover`
and the index rebuild write it too. `gc` refuses until `--after-recovery`. A missing node registration was rejected
as the signal, because a removed node that returns looks the same. An external etcd that is rolled back with its own tools
keeps its identity, so only the index rebuild reveals that.

## Transfers

- A bad last file was already told from an outage by one byte of a served file, but only a fetcher that had served one knew
  of any: not another node's, nor one that was started for a retry. The href is now in the shared `ArchiveState`. If the archive
  has never served a file, the job still waits for the timeout, since nothing distinguishes the two.
- The lack of strong ETags was learned for each asset and applied when a request was queued, so every queued file lost its
  prefix. It is now learned for each host and applied when a connection is free; the mask usually reveals it. Requests
  before the first response can still repeat a prefix. Avoiding that would cost every archive a HEAD or an aborted body.

## Copies during an outage

The leader knows which nodes hold some tiles of a scene, not which blocks. Trying each held scene locally first would plan
many fills twice, so that is done only during an outage: the scene goes out with no connections, and the fill either
completes or reports `needs_archive`. A held scene also gets a unit of its own, because a unit reports only when its last scene
ends. A scene's targets succeed or wait together.

## Python overhead with small files

`benchmarks.reference_count --cells 400 --cores 6 --outage 1 --checked-cells 1`: 29,146 granules on four nodes, at load
averages of 20 to 70. py-spy (`--gil --nonblocking`) put a quarter of the node daemons' samples in sending stolen groups.
Each block's checksum was a NumPy call that releases the GIL, and nothing stopped concurrent units from copying one group twice.

| Change | Gain by itself |
|---|---|
| A pack up to 256 KiB is verified in one pass | 410, 568, 475 to 147, 114, 112 microseconds a pack (median 75 kB), of which about 45 read its index |
| The fetcher reads only the first TIFF directory of a small file | 81, 73, 72 to 18, 22, 19 microseconds a file |
| Units of one group copy it in turn; pack paths stay strings; `gc.freeze` in the fetcher | Not measured separately |

All together, in alternating runs after one warm-up run:

| Measure | Before | After |
|---|---|---|
| Build, wall seconds | 41.7, 45.7, 50.3 | 30.9, 19.3, 27.4 |
| Build, CPU seconds of all processes | 159, 162, 157 | 131, 85, 121 |
| Prefetch, CPU seconds | 203, 183, 201 | 179, 176, 197 |
| Whole run: node daemons | 100, 98, 92 | 75, 59, 72 |
| Fetchers | 84, 79, 84 | 72, 63, 75 |
| Three etcd members and their supervisors | 98, 91, 96 | 88, 67, 86 |
| Ingest processes | 73, 66, 76 | 67, 64, 73 |
| Three controllers | 50, 47, 49 | 47, 39, 45 |
| Workers and model runners | 39, 33, 36 | 35, 31, 37 |

The prefetch gain is within the noise: the profiled run, on slightly older code, took 122 CPU seconds, which I did not
reproduce or explain. Workers still get only a tenth of the CPU. What remains is flat: hand-offs between threads, `http.client`, gRPC,
and about 80 catalog transactions a second, of which pins are the most. Delaying pins to batch them was not tried, because a
one-worker node has only four scenes in flight. The next step would be fills that pin, ingest and deliver several scenes at once.
