# Review of the controller, storage, worker, service, catalog and cluster packages

A model that wrote none of this code read it against the seven promises, and sent about 30 requests, most of them malformed, to a one-node
cluster. The commit protocol, the leader's fencing, garbage collection's root guard and the member protocol gave no
finding. Nearly every fault had one shape instead: **one job's bad data reached code that all jobs share.**

## Faults fixed

"Seen" means reproduced before the fix; the others were found by reading.

| Fault | Fix | Test |
|---|---|---|
| Seen: an export option of 2^70 passed JSON and failed MessagePack inside `/internal/payloads`. The node's whole batch failed, for ever, with other jobs' units in it. A lost bundle did the same | `LeaderState.isolate_job` around each payload; `read_json` refuses what cannot be encoded | `test_a_lost_bundle_fails_only_its_job` |
| An exception in one job's dispatch or report ended the controller, and then each standby | The same block in the scheduler | `test_an_unreadable_report_aborts_only_its_job` |
| A report over 1.4 MB ended the node daemon, and then the next one | `catalog/reports.py`; see below | `tests/unit/catalog/test_reports.py` |
| The leader kept a separate record for each (cell, missing granule) pair | Equal records are shared when decoded | The same |
| Seen: the fetch plan of 12 million (cell, granule) pairs stalled the event loop for 7.0-8.3 s; the leader timeout is 3 s | Assembled in a thread: the longest stall is 0.04-0.06 s | None (timing) |
| One killed planner process failed its job. A SIGTERM to the process group can do that during a restart | Three attempts | `test_a_killed_planner_does_not_fail_its_job` |
| A job whose plan had lost all holders could not be cancelled or deleted, and blocked `jobs`, `gc` and `verify` | It can be cancelled, and `verify` reports the plan. It is not failed automatically: after a power cut the holders may be late | `test_a_job_whose_plan_is_lost_can_be_cancelled` |
| `verify` neither reported nor adopted lost imports | They are expected objects | `test_verify_reports_a_lost_import` |
| `verify` with `job_id: ""` skipped the administrator check | One condition | `test_an_empty_job_id_...` |
| Failure batches outlived their job after a failover, and a new job with the same idempotency key inherited them | Deleted with the job too | `test_deleting_a_job_deletes_...` |
| A prefetch's done cells became waiting when their node left | They stay done within a leader's term | `test_prefetched_cells_stay_done_...` |
| A full check deleted its damaged copies hours after reading them. Repair could have put an intact file there meanwhile | Deleted right after the read | None |
| An `OSError` from the scrub's `stat` ended the node | Logged | `test_the_scrub_finds_...` |
| Seen: one invalid import record failed every plan of its source and dates | The controller derives the record from the item | `test_a_malformed_body_is_refused` |
| Seen: status 500 for deep JSON, a false `Content-Encoding` and bad multipart headers | 400 | The same |
| Seen by the history checker: 401 for the valid token before the first bootstrap | 503 | `tests/unit/catalog/test_tokens.py` |
| Seen: a test sent both of two batches to one peer. Batches that rank peers in one loop iteration both saw no request | Counted before the task starts | `test_commits_are_batched_and_spread_over_the_peers` |
| Seen: a node installed a copy after its `copy.staged.stop` failpoint. SIGSTOP may go to another thread first | The failpoint sleeps | `test_a_peer_paused_during_the_second_copy_...` |
| Seen: `pymp-*` in TMPDIR. A clean stop leaves none; kills had left 479 | TMPDIR is `DATA/tmp`, emptied at each start. Setting only `tempfile.tempdir` missed the fetcher process | `test_killed_daemons_leave_no_temporary_files` |

ENOSPC from the kernel (writes go to `/dev/full`) needed no fix for second copies and uploads, and now has a test.

## The size of a report

Compressed size for 25 cells that lack the same synthetic granules:

| Granules for each cell | Default window | 32 MiB window, long matching |
|---|---|---|
| 3,000 | 0.13 MB | 0.13 MB |
| 6,000 | 0.27 MB | 0.38 MB |
| 8,000 | 8.9 MB | 0.50 MB |
| 16,000 | 17.8 MB | 1.6 MB |

The step is where one cell's list exceeds Zstandard's 2 MiB window. 8,000 granules are 670 scenes of 12 bands. Beyond the
larger window's reach the lists are halved until they fit; the cell's message keeps the full count. Splitting a report
over several keys would lose nothing, but needs a second commit protocol for a case that `retry` already resolves.

## A starting node's records

Each node scanned every record at start, after each scrub and in `verify`: 400 million reads for 200 nodes and 2 million
records. The leader's view already has an index by replica set, so a node now pages through that once the catalog has
more than 10,000 records. The cursor is the SQLite row id, which grows when a record changes. A cursor by replica set
would skip a record that repair moves between pages.

`experiments/review-core/node_records.py`, 2 million records in an in-memory index, three nodes each, on a loaded
machine. HTTP is not included:

| Nodes | Records for one node | Bytes | Leader CPU | Longest page |
|---|---|---|---|---|
| 200 | 20,000 | 5 MB | 0.22-0.24 s | 66 ms |
| 8 | 500,000 | 124 MB | 2.6-4.0 s | 53 ms |

So restarting 200 nodes should cost the leader about 45 CPU-s and 1 GB, where etcd had to send about 100 GB.

Rejected: a key for each copy triples etcd's memory. Scanning when no leader answers brings the worst case back after a
power cut, when all nodes start before the view is loaded; the node waits instead, as it has no work without a leader.

## Simplified

Three retry loops became `catalog/retry.py`, four page-flattening expressions `Catalog.read_prefix`, and the handlers
that nodes call moved to `api/internal.py`. The fill's and the worker's fair semaphores became `service/admission.py`.
Repair filters the replica sets before it shuffles them.

## Left

- A job's results and fetch plan still grow with its (cell, missing granule) pairs.
- After a failover a prefetch derives its done cells from the tiles again, so evicted ones are filled again.
- `GET /v1/jobs` answers 503 while any running job's plan is unreadable. The message names the job to cancel.
- One flipped bit deletes a whole copy, even the last one. Its intact extents are not salvaged.
- An inode that fails `stat` with EIO keeps its node from starting.
- `gc` can collect an import's blobs before its records are written. The client is told to repeat it.
- `catalog recover` on a survivor with an empty disk starts an empty catalog.
- `dry_run.py` and `worker/cube_size.py` each estimate the number of composite periods.
