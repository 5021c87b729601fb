# Acceptance testing from outside

The suite mostly uses our own simulator, which shares our assumptions. This pass drove the CLI against
standard-library STAC servers of varying quality, with imagery written by rasterio, and followed the README and the
operator's guide as an unprivileged user. Times are single runs on a loaded machine.

## Faults and decisions

| Observation | Change | Rejected alternatives |
|---|---|---|
| With only `NEARCUBE_URL` set, killing that controller made every command fail on a healthy 4-node cluster | Responses announce the controller URLs, and the client caches them | One port shared through `SO_REUSEPORT` works on one machine only, and a paused controller would still get connections |
| After a flipped bit in the only copy, a rerun reported the cube as reused and `download` then failed | Before reuse, each node verifies the 64 MiB that were last written to | Verifying everything would make an unchanged rerun read terabytes. Beyond the budget, damage is still found only by a read, `verify` or the scrub |
| On a server that ignores `Range`, each planning requested every unversioned file whole: 3.0 times the bytes for two jobs, 1.0 for an unchanged rerun | HEAD first: 1.0 and 0 | `Last-Modified` is a timestamp, so a server without ETags still costs a download at each planning |
| With a limit of 2 connections reported as 403, a job submitted during a fill failed after 2 s | A denied search is repeated alone, with fills paused: done in 7 s. The fill took 53 s, against 55 s before | See below |
| Pre-signed hrefs on an API with only `/search` failed every cell, because renewal assumed an item endpoint | Renew through the endpoint that listed the item | Storing the signature would leak it into plans |
| The guide restarted the machines after `catalog recover`, which left the survivor waiting for the absent members again | Restart first | A stored exclusion could return with an old disk and split the catalog |
| `catalog recover` and `rebuild-index` refused to run straight after a stop or start | Both wait | |
| A client's timeout quoted a dead controller's refused connection, not the live one's reason | Prefer the reply | |

## Left as it is

- **Searches do not count against `max_connections`.** Against a server that counts both, two concurrent jobs had 2 of
  24 requests answered 429, and a small job beside a saturating fill took 5 s (429) or 11 s (503). A shared budget was
  not built: every search would wait for a transfer to end, although the supported providers serve searches and files
  from different hosts.
- **A file that is replaced under the same baseline, without a checksum, is reused** until a fetch meets it. Checking
  ETags there would cost 90,000 requests for each planning of the reference request.
- **A scikit-learn model without feature names needs `model.features`.** Taking the request's band order would be a
  guess whose failure is silent.

## Installation

| Route, as an unprivileged user | Time |
|---|---|
| `scripts/demo` in a fresh clone, set-up included | 37 s on 4 cores, 66 s on 2 |
| `nearcube demo` from a wheel, Python 3.11 | 39 s |
| `nearcube demo` from a git URL, Python 3.13, unlocked dependencies | 25 s |
