# The split between controller and nodes

## Problem

Earlier systems of this kind failed at scale in the driver: it collected results one by one, let neighbouring cells
fetch the same file, and took a file's existence for completion. The driver here also has to be replaceable within
seconds, which rules out any state that only it holds.

## Decisions

The alternatives in this section were rejected on estimates and were not built.

**A cell has no state record.** It is done if its object records exist. That removed result batches for successes, any
hand-over between jobs that share a stamp, and any resume logic: a new leader runs the same `refresh_group` as the old
one. Only final failures are written, one key for each unit. "Built" or "reused" is the record's `job_id`.

**Assignments are small, and payloads are pulled.** A reference build unit names about 380 scenes, an estimated 90 kB
compressed. In etcd that is 80 MB of history for a reference job and 360 MB for 100,000 cells, replayed to every
standby. Pushing payloads to nodes needs a reconciliation after each failover. Pulling needs neither: any leader derives
the payload from the assignment and the plan. Scenes stay packed, so the leader never decodes them.

**Nodes are the only truth about tiles.** The starting design had a placement table in the catalog. A table has to be
reconciled with evictions, old disks and empty disks, whereas asking the nodes is right by construction. It costs two
calls to each node for each job that has cubes to build.

**The builder decides that imagery is missing.** The first sketch failed a cell in the controller when a fetch failed.
That makes the outcome depend on the cache: a granule that is absent but hidden by cloud, or by the first tile of an
overlap, is not needed. So a failed fill counts as finished, and the build gets the list of unavailable granules.

**Connections belong to nodes, not to units.** One slot for each unit needs a controller round trip between transfers.
A node instead holds a share of `max_connections` for as long as it has fetch units.

**No leases.** etcd leases can vanish while alive, and SQLite has none. Heartbeats are ordinary keys. The trap is the
observer's clock: after a catalog outage or a pause of the controller, every node looks dead. The controller's clock is
therefore the count of its own heartbeats seen in its own watch, which stops in exactly those cases.

**The leader's writes are chained on a sequence key.** Retrying an assignment after a lost reply would change its
revision, which is the node's fence. With the chain a retry is applied once, and the leader can read back whether it was.

## Measurements

`python -m benchmarks.planning_scale`, 3 etcd members, an idle 32-core VM, one run each.

| | 4,079 cells, 76,000 granules | 95,859 cells, 2.1 million granules; catalog of 2 million artifacts and 9 million pins |
|---|---|---|
| Search, bound by the simulator and by parsing | 4.7 s | 107 s |
| End of the search to the first unit | 1.3 s | 39 s |
| Status p99 / maximum meanwhile | 57 / 104 ms | 120 ms / 3.8 s |
| Controller and planner memory | 239 MB | 1,460 MB |
| Leader killed, to the next status | 2.6 s | 7.5 s |
| View rebuild | 0.1 s | 40 s |

With an empty catalog the large request took 33 s and 1,266 MB, on a busy machine, so the local SQLite view does supply
the bulk look-ups that etcd lacks. The 3.8 s maximum is probably one call that waits while the plan is loaded; it was
not profiled.

## What was wrong

- `zstandard.compress` returns bytes that keep their worst-case allocation: 543 B long and 4,157 B resident. For 160,000
  packed scenes that is about 580 MB. `pack_scene` now copies the result.
- Deriving "done" from records with a live holder made done cells go back to pending when both holders restarted. The
  history checker found it.
- Cells that committed while a cancellation was being finalized were shown as done and then stored as cancelled. The
  API now shows nothing of a job between the cancel request and its final record.
- A flipped bit in an extracted model could have been saved as a prediction under the right stamp. The first fix
  verified the files when the bundle was released, at the end of the unit, and its regression test failed because the
  commits come earlier. The check now runs between each prediction and its save.
- Errors reported as transient were retried without bound, so a deterministic one would have hung its job.

## Not done

Fetching does not start before the search ends. Which processing of an acquisition is kept depends on the whole result,
and for the reference request the search takes seconds against hours of transfers.
