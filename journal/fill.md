# Filling the tile store

All runs shared a 32-core machine with other work, at load averages of 20 to 80. libdeflate inflated about 200 MB
of compressed bytes a second. Archive-bound times are reliable; CPU differences below 20% are not. The imagery is
simulated unless it is called real.

## The problem and its roofline

A cold build waits for the archive. With 4 connections of 20 MB/s and 200 ms before each response, the least time
is `(bytes / 20 MB/s + requests x 0.2 s) / 4`. One request costs as much as 4 MB. I expected bytes to dominate.
Once only the needed blocks are fetched, requests are 38% of the time for a compact region and 68% for scattered cells.

## Result

`benchmarks.cold_build --seed 7 --cores 6`: 289 full-size cells on four tiles, 12 bands, 9 dates of which 3 are
missing (one of them overcast), one node, three alternating rounds. The peers only read and build nothing.

| Method | Wall seconds | MB | Requests |
|---|---|---|---|
| nearcube, until the last cell is final | 62.6, 57.9, 60.0 | 2,370 | 495 |
| Whole files | 177.1, 177.2, 177.6 | 13,440 | 130 |
| A build from local tiles, added to the row above | 5.5, 4.7, 7.4 | | |
| odc-stac, one load for each row of source blocks under the cells | 90.5, 87.6, 96.0 | 2,390 | 883 |

| Measure | Result | Target |
|---|---|---|
| Against whole files, then building | 3.04 | 3 |
| Against odc-stac by range | 1.51 | 1.5 |
| Wall time over the archive's minimum for our bytes and requests | 1.15, 1.06, 1.10 | 1.1 |
| The same for the bytes alone, as if requests were free | 2.0 | |
| Bytes over the bytes of the needed blocks | 1.22 | 1.25 |
| Bytes fetched twice (also with 10 overlapping jobs, in the fault tests) | 0 | 0 |
| Requests answered 429 | 0 | 1% |

These rounds preceded the last changes to the allocation and the whole-file limit. The first three targets are met or
missed by less than the spread between runs. The gain against whole files depends on the clouds: see the next table. The odc-stac layout above is the best that
I found for it. The documented use, one mosaic without the chunks outside the region, took 102 s where block rows
took 75 s and nearcube 49 s (seed 1, 198 cells, one run). A timeline of one run showed 3.9-4.0 busy connections
in all but the first second and the last three.

With 30 scattered cells, a 20 s outage, and `max_connections` 6 against a cap of 4 (one run): wall time 1.11 times
the minimum plus the outage, 1.22 times the needed bytes, 0.5% of requests answered 429.

## Each lever by itself

`benchmarks.cold_levers`, 16 dates, seed 1. These gains are computed from the requests that each combination
would send, not waited for. On a real run the same computation predicted 441 requests, and 440 were sent.
Each entry is the gain of the lever alone, then its gain when added last.

| Region, cloud cover | Skip covered overlaps | Masks first | Only needed blocks | Join gaps (on blocks) | All |
|---|---|---|---|---|---|
| 400 compact cells, 15% | 1.00, 1.04 | 1.00, 1.00 | 1.82, 2.32 | 1.22, 1.21 | 2.3 |
| 400 compact cells, 70% | 1.00, 1.04 | 2.65, 2.65 | 1.82, 2.31 | 1.22, 1.27 | 6.1 |
| 40 scattered cells, 15% | 1.00, 1.07 | 1.00, 1.01 | 1.71, 2.38 | 1.30, 1.30 | 2.4 |
| 40 scattered cells, 70% | 1.00, 1.07 | 2.65, 2.86 | 1.71, 2.56 | 1.30, 1.41 | 6.8 |

Two guesses were wrong. Masks hardly ever rule out a 1024 px block under broken cloud; their whole gain is overcast
scenes. Overlaps, which cost the scheduler extra rounds, give 4-7%.

### Joining gaps

Archive seconds at 15% cloud, with the bytes over the needed bytes:

| Budget for gaps | Compact | Scattered |
|---|---|---|
| None | 583 (1.00) | 611 (1.00) |
| 20% of each file (first version) | 512 (1.06) | 497 (1.17) |
| 10% of the scene | 495 (1.10) | 494 (1.10) |
| **20% of the scene** | 483 (1.15) | 470 (1.20) |
| Every gap that is faster than a request | 476 (1.21) | 427 (1.70) |

A shared budget lets the 10 m bands pay for the small gaps of the coarse bands. Without a budget, scattered cells are
10% faster for 42% more bytes, which count against monthly quotas and are decoded and stored too. On a fast, busy
archive the measured latency times bandwidth grew so large that nearly every gap looked cheap, so the rate is now
capped near the decoding rate.

### The first request

A file of unknown size must be one transfer if it is small, and cost only its header if it is large. The previous file of
the same asset predicts which. At first the size was chosen when the request was queued, so a hundred queued
requests each asked for 1 MiB before the first answer: 1.28 times the needed bytes, against 1.20 predicted. It is now
chosen when a connection is free.

A file was at first taken whole if that beat one more request. That included the 60 m bands, and cost scattered cells
1.32 times the needed bytes for 1% of the time. The limit is now half a request.

Not built: multipart ranges, which S3 ignores, and HTTP pipelining, which hides only network delay. Either could
recover part of the request time on an archive that supports it.

### How many nodes fetch

A scene uses the connections of one node. Three one-worker nodes, the same three missing dates, one run each:

| Allocation | Wall seconds (minimum 55) |
|---|---|
| 2 connections on each of 2 nodes, 4 scenes a unit | 80 |
| The same, 1 scene a unit and shorter queues | 77 |
| 4 connections on one node, 1 scene a unit | 64, of which the fetch took 55 |

With split connections, half of them idled for the last 30 s. My first fix changed nothing (79 s), because a speed
measured in an earlier fill kept the connections split; an idle node now withdraws its measurement, and a split is undone.
With small files on a fast archive the reverse holds:
one fetcher process was the limit of a whole cluster. So nodes publish their mean request time, and below 50 ms the
leader spreads the connections over all nodes.

## Checksums against ranges

A declared checksum is the granule's version, and ranges cannot be checked against it. If the file was replaced between
planning and the first fetch, trusting the ETag would store new pixels under the old version for ever. So ranges need an
ETag that states the checksum, or that an earlier whole fetch pinned with it, and deflated blocks, whose Adler-32
catches damage. Otherwise the file is fetched whole, which gives up a factor of about 2.3. That is the default for archives
with checksums and opaque ETags. `Source.unverified_ranges` takes the factor back at the administrator's risk.
`Source.whole_granules` gives up the masks too, 2.3 to 6 in all, and in exchange later requests fetch nothing.

The first design kept a digest of each range in the catalog. Later requests fetch other ranges, so those digests would
seldom be compared. The pin has a digest of the TIFF header instead, which lists each block's compressed size. In
tests this also refused a replaced file of equal size on a server with a constant ETag. An uncompressed file
relies on the ETag alone. Packs carry a copy of their pins, because a catalog restored from an old backup would
otherwise let new blocks join old ones. The hazard is real: while I wrote that test, the oracle's GDAL applied a cached
header to a replaced file.

## The offset rule

The sample must not depend on the cells or the cache, or two cubes of one scene could differ by 0.1. The whole red band
would cost 200 MB a scene, so the mask picks three windows. On the ten real scenes of the Slovenian series, 27-94% of red
values are below 800; all ten are judged subtracted, and all ten present after adding 1000. On their 1,867 patches of 64 px, each
tried both ways, 3,622 verdicts were right, 112 unknown and none wrong. Of three real Arctic scenes with little vegetation or
open water, two are judged present and one unknown. No arid scene was available: bright vegetation without
any water or shadow, on a scene whose offset was removed, is the case that could mislead the rule.

## Processes

| Option | Verdict |
|---|---|
| Transfers in the node daemon | Rejected: they would share a GIL with heartbeats and commits |
| A whole fill in each of N processes, with permits from the daemon | Rejected: an idle socket counts against the cap and cannot move with the permit |
| One fetcher with a thread for each connection, and stateless ingest processes | Chosen |

Only the third was built.

## Ingest CPU

`benchmarks.ingest`, all processes, unlimited archive:

| Files | CPU seconds | Inflate alone | Ratio |
|---|---|---|---|
| Full size, 2.6 GB | 36.8, 31.6 | 11.4, 13.2 | 3.2, 2.4 |
| 25 cells, 24 dates, 1.6 GB | 19.7, 20.3, 21.7 | 8.8, 8.3, 7.7 | 2.2, 2.5, 2.8 |
| 4,645 files of 440 px, spooled to disk | 47.5, 44.8 | 3.5, 3.8 | 14, 12 |
| The same, spooled in memory | 40.1, 39.3 | 3.3, 4.0 | 12, 10 |

This misses "near the roofline". In the second row the ingest processes spend 58% in libdeflate, 8% on the predictor, 7% encoding
and 7% writing; the fetcher adds 3.7 s, mostly kernel time. odc-stac needs about 47 s for that build, so a first touch three times
cheaper would have 15.7 s, of which inflating and building already take 13.

| Change | Gain by itself | Kept |
|---|---|---|
| Files up to 1 MiB stay in memory, and small masks are decoded again instead of saved | The fetcher's kernel time fell from 7 s to 2 s | Yes |
| The decoded mask is handed to the next task without verifying each block in Python | 6% of the ingest profile | Yes |
| Predictor on four 16-bit lanes of a 64-bit word | 0.46-0.62 ms a block, against 0.44 | No |
| Spool writes of 1 MiB, aligned | 0.30 s/GiB against 0.44; about 1% of a fill | No |
| A stolen unit copies small entries whole in one call, and a small delivery uses one thread call | 99 to 91 CPU-s on four nodes; ingest processes 21 to 15 (one run) | Yes |

Small files still cost about 8 ms each, 2.6 ms of it in the fetcher. Those profiles are flat: no line has more than 5%.

## The index

Deriving coverage from packs would need each mask decoded. Instead a fill stores a receipt of cell masks in the index.
For 76,191 scene and group pairs on a single node, holdings take 0.04 s and coverage 1.0-1.6 s.
A receipt depends on all packs of its entry, so the entry is the unit of eviction and of deletion after damage. Packs are
not fsynced, because they can be fetched again. One damaged pack triggers a check of its whole group, or a cell would use up its attempts
on them one at a time.
