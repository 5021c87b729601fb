# Sources: search, versions, offsets and imports

Timings are from a 32-core machine shared with other work (load average 10 to 40), so differences below about
15% are noise. Variants ran one after another, three times each, not alternately.

## A search that cannot be short

**Problem.** Public APIs repeat items across pages, loop, or drop next links (`pitfalls.md` 11). A short
result is silent: it looks like a cloudy season, and its cube is stamped and reused.

| Option | Outcome |
|---|---|
| Follow next links and trust them, as pystac-client does | Rejected without building: it hangs on a loop and is short without a link |
| Fail on any anomaly | Rejected: safe, but Planetary Computer sends no `numberMatched`, so a missing link is invisible, and a faulty server becomes unusable |
| Narrow each doubtful query until it fits one page | Chosen |

Proof (a loop, fewer items than `numberMatched`) and suspicion (a repeated item, a last page as large as any
seen) both narrow the query. When it cannot be narrowed further, proof is an error. "As large as any seen"
replaces "equal to `limit`" because the item-search specification lets a server return fewer items than
`limit`. Cuts go between the item times already seen, since halving 18 months down to one second takes 25
rounds. The tests recover all 72 items from servers with no next links and a page size of 2, with a looping
cursor, and with a new random order for each request. A correct server that counts gets exactly one request
for each page. One that does not count has its largest single-page result read again.

Only `bbox` is used, not `intersects`, `sortby` or `fields`: minimal servers ignore or refuse them. Scattered
regions are covered by recursive cuts that maximize the excluded area; 8,000 fields on four continents give 4 boxes.

Not solved: a server that truncates, ignores filters and gives no count is indistinguishable from a small one.

## CPU and memory of a search

`python -m benchmarks.search`: items of 14.8 kB with 23 assets, 13 of them read, 4,000 cells.

| Decoding 7,000 items | CPU-s |
|---|---|
| `json.loads` | 2.62, 2.86, 2.29; 53 kB for each retained item, which is 7.9 GB for 150,000 |
| msgspec, untyped | 2.16, 2.17, 1.88 |
| msgspec structs, assets left as `Raw` (chosen; needed assets are decoded later) | 0.21, 0.29, 0.22 |

A faster parser gains little by itself. The cost is in creating objects that are never read.

| Whole search, cumulative changes | 7,000 items, CPU-s | 150,000 items |
|---|---|---|
| First version: each page reduced to packed scenes on arrival | 3.31, 3.60, 4.23 | 79 CPU-s, 744 MB |
| Processing identifiers read once for an item, not for each band | 3.33, 3.30, 3.35 | |
| One distance query for an item, not two | 3.62, 2.67, 2.98 | |
| Packed scenes copied to their exact size | 3.79, 3.42, 3.82 (load 40) | 79 CPU-s, 422 MB |

The two CPU changes are within the noise; the profile gave them 6% and 3%. **Wrong guess:** packing alone was
expected to need about 300 MB. `zstandard.compress` returns a bytes object that keeps its worst-case allocation:
a result of 543 bytes held 4,157. The copy in `pack_scene` removed 43% of the memory.

What remains is flat, about 0.45 ms for an item: granules 37%, footprints 15%, JSON 10%, packing and unpacking
11%. That is 15 times the JSON floor. It overlaps the wait for pages, so it was left there. The next step would
be to build and query footprints for a page at a time, for at most 20%.

Not tried: streaming scenes to the planner before the search ends. The choice between processings needs every
item of a pass, and the plan must be complete before it is stored.

## One processing of each acquisition

Equal `datetime` fails both ways in the recorded items: reprocessings differ by 1 ms, and the halves of a split
datastrip are equal. The datastrip's start separates them, but the two 01VCG items have no datastrip id, so the
footprint decides there (intersection over union above 0.9). In doubt both items are kept, because a mosaic of
duplicates leaves no hole. The search area has a margin of 0.02 degrees, and the choice precedes the exact area
filter; otherwise a region that touches only the older footprint would change a cell's stamp.

## The Sentinel-2 offset

The table in `docs/sources.md` trusts metadata only where no report contradicts it. The doubtful cases carry
evidence granules, and the fill decides. The real scene 33TWL of 2023-08-15 with its flag changed to false, and
the BigEarthNet patch with baseline `N9999`, both come out right from pixels. Evidence is the red band, so a
scene that mixes imported files of known offset with doubtful ones is refused, not decided from another file.

## Versions

- The generation number is part of every version, also with a checksum. Otherwise a file whose ETag changed
  under an equal checksum would contradict its pin at every retry.
- The baseline alone counts as a processing identifier. Requiring more would cost a request for each granule:
  90,000 at 4 connections and 200 ms is 75 minutes (computed).
- The ETag probe is a GET of one byte, since a signed URL is valid for one method. Without a strong ETag the file
  is hashed; `Last-Modified` would be cheaper, but reuse must not rest on a timestamp.
- **Failed first design:** an href that arrives signed was signed again by looking up its unsigned form in the
  item. With `download?token=...` all bands have the same unsigned form, so one band would have been read for
  another. The stored href now names item and asset.

## Imports

Files are stored unchanged, so that a checksum can tie them to the archive's granule. Only files that depend on
a sidecar are rewritten. Checking everything before the first upload costs one more read of each file, and means
that bad input changes nothing. Truncation is found by reading the last block, not by decoding the file.

Importing 16 files, 1.0 GB, into one node took 6.0, 5.0 and 4.4 s, with 3.6 to 3.9 CPU-s in the client and at
least 0.7 s of start-up. `dd conv=fsync` of the same bytes took 2.1 s. A fifth of the bytes cost the client
the same CPU time, which showed that the cost was fixed, not hashing as first assumed.

| Client CPU-s for 60 files, about 210 MB; cumulative, load 70 | GeoTIFF | JPEG 2000 |
|---|---|---|
| First version | 3.98, 3.88, 3.97 | 8.47, 9.85, 9.89 |
| One OpenBLAS thread, in place of 32 that spin after NumPy's import | 2.99, 2.59, 2.73 | 7.45, 7.19, 7.18 |
| Small files joined in memory, not in a temporary file (within noise) | 2.31, 2.79, 2.91 | 6.40, 6.73, 7.20 |
| JPEG 2000 checked by its end marker, not by decoding the last tile | 2.68, 2.18, 2.42 | 3.68, 3.53, 3.71 |

Wall time stayed at 2 to 4 s throughout on the overloaded machine. Imports of modules and the opening of each
file are the largest remaining parts of the profile.

## What was checked against documents

| Assumption | Read in |
|---|---|
| GET is required and POST optional; `method`, `headers`, `body` and `merge` of next links; `limit` is clamped | radiantearth/stac-api-spec `item-search/README.md`, 01b03c4 (1.0.0-rc.2) |
| SAS endpoint by account and container, `msft:expiry`, subscription key header | microsoft/PlanetaryComputerDataCatalog `docs/concepts/sas.md`, 298559e |
| CDSE token URL, `cdse-public`, password grant | eu-cdse/documentation `APIs/Token.qmd`, 166f9f9 |
| CDSE's S3 endpoint; QA_PIXEL bits 0 to 5 | The providers' recorded items |
| `x-amz-request-payer`; a false Earth Search flag on shifted scenes | Third-party quotations and reports only; AWS's and Element 84's own pages were not opened |

Not checked: routing of anonymous requests by AWS's global endpoint, botocore's default credential chain, and
whether CDSE's HTTPS service honours ranges.
