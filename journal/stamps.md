# Stamps

## Problem

Reuse must be exact, with no timestamp, and planning must stay fast with 38 million (cell, scene) pairs.

## Decisions

**A stamp holds the resolved recipe, not the request.** `red`, `b4` and `B04`, or a default mask and the same mask
spelled out, resolve to equal values, so equal stamps follow from the types instead of from a list of normalizations.

**The cell is its GeoBox, not its id.** A lab's own grid then shares cubes with the regular grid where they coincide.

**The scene digest covers versions, value conversions and solar days, in mosaic order.** It leaves out the acquisition
time, which providers shift by a millisecond between processings. It includes scenes that turn out to be hidden or
overcast. Leaving those out would spare some rebuilds, but would make the stamp depend on pixels, which the controller
never reads.

**A scene is dropped from a fill by masks, not by footprints.** Dropping the second tile of an overlap by footprint
needs no fetch, but real footprints overstate the data at swath edges, which would leave holes. The fill reports the
cells that a mask covers completely, and only those skip later scenes of the day. The stamp is the same either way.

**Scene sets are not shared between cells.** The starting design gave cells with equal scenes one digest. Hashing 380
scenes is a gather and 14 kB of BLAKE3, about what building a key for the sharing would cost, so every cell is hashed.
Footprints are deduplicated instead, since the geometric predicate is the expensive step. Neither was measured alone;
all planning after the search takes 1.3 s for 4,079 cells and 33 to 39 s for 95,859.

**Records carry a lineage.** Explaining a stale cell needs the earlier stamp. Reading markers is one call for each cell,
and the producing job may be deleted. Four hexadecimal digits for each field add 64 bytes to a record and answer from
the local view. A collision (1 in 65,536 for a field) can only hide a field from `plan` or pick a useless base cube,
because time steps are compared by their full digests.

**A pin lists versions and names a plan.** A pinned request cannot hold URLs, since a request never names one. With the
plan retained it needs no archive; without it, the search is filtered to the listed versions and refused if one is gone.

## Checks

`tests/unit/controller/test_stamps.py` changes each input in turn and in random combinations. The history checker's
planted bug, a field missing from the stamp, covers the same ground from outside.
