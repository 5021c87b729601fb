# Fault testing

## Problem

Each package had fault tests by its author, aimed at the faults that the author had thought of. None had clients
racing each other while a machine failed, and most trusted the product's own `built` and `reused` counters. The
history checker (`tests/faults/history/`) was written from the design and the manual alone. Its author first opened
product code, apart from the simulator and the failpoint switch, after the checker was committed: about 250 lines,
to plant bugs.

## Design

**Record, then check.** Clients write every call with its start and end time. The checks run afterwards, so they can
use real-time order ("this request began after that reply arrived"), and a corrected check can be applied to old
records. Three observers poll one controller each, every 0.3 s, without the product's client, whose failover would
hide a stale answer. That polling found the two most frequent bugs below; both leave a correct-looking final state.

**Three independent witnesses.** The rasterio oracle gives pixels, the archive's log gives transfers, and the
nondeterministic model reports each invocation over TCP before it returns a random answer. The deterministic model's
raster is seeded by a digest of its input, code and parameter, so a wrong reuse of any of them changes every pixel.

**A changing archive.** The first date has permanent gaps and only the last two dates change, so requests between
them have one right answer, and the checks can demand equal stamps there. For the others, all cells of a job must
match one subset of the (at most three) changes, which is the test for a mixed cube.

| Need | Option | Result |
|---|---|---|
| Partitions | TCP proxies on advertised ports | Not built: on loopback a proxy cannot tell which machine connects, so it cannot cut one direction or one pair |
| | A network namespace for each machine, `ip rule ... blackhole` in the router | Chosen. Drops silently, by direction and port, and needs no firewall package |
| Full disk, power loss | tmpfs | Not built: it cannot lose unsynced writes |
| | A sparse ext4 image, `EXT4_IOC_SHUTDOWN` without a log flush | Chosen. A canary file proves each time that unsynced data was lost. Every seed can now cut the power, not only the runs on separate machines |
| Clock skew | libfaketime 0.9.10 | Failed: with the monotonic clock left alone, Python 3.11's `time.sleep` raises EINVAL. It would not reach etcd, a Go program, either |
| | A `sitecustomize` that shifts `time.time` | Chosen, and verified by the daemon's `Date` header. Separate machines get a real `date -s` |
| Crash timing | Random kills | Kept, but a protocol step lasts milliseconds |
| | Failpoints, followed by a kill, a pause, an empty disk, a power cut on all machines or a replaced granule | A third of all primary faults |

Only one machine loses data in an episode, and the next episode waits for what the operator's guide tells an operator
to wait for. That gate reads `under_replicated`; if the counter lied, the next fault would lose data and fail the run.
Two fifths of the episodes add a second fault that destroys nothing.

## Planted bugs

Each is one edit to a copy of the source (`--plant`), run on seed 7 with three machines.

| Bug | Faults | Reported by |
|---|---|---|
| The marker's name is durable before the data (no `fsync`) | One power cut | Seven checks: unreadable jobs, changed markers, repeated invocations and transfers |
| No fencing: the commit has no conditions | Three pauses at `commit.replicated` | `check_single_answer`: one stamp, two markers. One pause of the three showed it |
| The stamp omits the model's code | None needed | `check_stamps` and `check_results`, 4 cells each |
| Done before the second copy | Two empty disks at `commit.recorded` | `check_copies` (38 objects, before any fault), then four other checks |

Two first attempts failed:

- Removing only the assignment's and the record's revision from the commit **passed**. The likely reason is that the
  nodes' incarnations, which stayed in the conditions, also fence a node that was paused past its timeout. So the
  checker has not shown that it would notice the loss of one fence alone.
- Dropping the field from the controller's digest but not the node's gave stuck jobs: a failure, but not the intended
  one. It also showed that random requests rarely differ in the model's code alone (about 1 step in 50), so every run
  now ends with ten requests that each differ from a base request in one stamped field.
