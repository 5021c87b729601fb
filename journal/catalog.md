# The catalog

Figures are from one shared 32-core VM under other load (load average 20 to 65), on loopback, with etcd 3.4.16.
"Power cut" here means SIGKILL of every member at once. That drops etcd's buffers but not the page cache, so real
power loss is not covered by this entry. Outages come from `python -m benchmarks.catalog`.

## A member with an old disk

Raft assumes that a disk keeps what it acknowledged. The research before this work lost 20 of 20 acknowledged keys
when an old disk voted for a lagging peer. With a quorum up the remedy is known: remove, add as a learner,
promote (median 0.4 s over 171 attempts with a small catalog). The open problem was a restart without a quorum.

| Option | Verdict |
|---|---|
| Wait for all members, then start them all | Not built. The old disk and the lagging member can still outvote the only complete log |
| Start exactly a majority that includes the most advanced log | Not built. Safe, but stuck when a power cut hits during a rejoin (two voters) and one voter's disk is lost |
| `--force-new-cluster` on the most advanced log | **Loses the last acknowledged write.** It discards entries after the stored commit index. After one write and a power cut, all three logs had a commit index one behind that write, in 3 of 3 runs. It also panics on a learner's log (etcd pull request 13213) |
| Append to the winner's log, then `--force-new-cluster` | Chosen |

The supervisor parses etcd's write-ahead log, because starting etcd to ask would let it vote. The winner appends
three records: add itself, promote itself, and a hard state that commits everything. One path then serves the
first start, `cluster down` and `up`, a power cut and the operator's `catalog recover`, so every test that starts
etcd exercises it. The price is a dependency on etcd's log format. The fault suite passed on 3.4.16 and 3.5.16; no
later version was available here. 3.5 logs the membership change that it ignores as an error, harmlessly.

Three hazards were found by reasoning, before any test:

- **Two recoveries can reuse a term**, if the first winner's disk disappears and later returns as an old disk. So
  all members durably promise a generation number first, and a generation starts at term `generation * 10**9`.
  Logs of different generations then compare correctly, and every etcd response names its generation.
- **The winner is briefly the only voter**, and would acknowledge writes with one copy. Clients refuse a generation
  until a key that is written after the majority's promotion names it.
- **Wiping before a join destroys a copy.** Each join uses a new directory, and keeps the best earlier one. This
  doubles the disk space.

A member whose log fails its CRC, whose values fail their checksums, or on which etcd exits three times steps
aside. Only one may do so without an operator, or a systematic fault would walk down to the worst log.

| Catalog | Rejoin | Power cut until commits resume |
|---|---|---|
| Small | 0.4 s | 3.0-3.5 s (6 runs); 3.5-4.4 s and once 10.2 s (5 earlier runs) |
| 400,000 records, 127 MB | 6.7 s | 17.8 s, 19.2 s |
| 2,000,000 records | 22 s | 56 s until the winner had verified its values; the script's timeout ended the run during the following join |

Two members restarting at once cost 8.1-9.3 s (6 runs; once 14.3 s earlier), of which 3 s is the survivor's
deliberate wait for an election. Some joins take almost exactly 6.7 s. That matches etcd's request timeout, so the
learner's first proposal is probably lost or hidden in a snapshot; this was not confirmed. Verification could
overlap the first join. It does not, because the joiner would then copy damage.

52 seeded schedules of eight overlapping faults (kill, pause, partition, one old or empty disk; three and five
members) lost no write, and a watch that was never restarted matched the stored history in each.

## Failover in the client

gRPC's own failover sees only closed connections. A paused member keeps them open, a partitioned one answers
pings, and a proposal forwarded to a dead leader is never answered. So each process probes its member with a
linearizable read every 0.3 s. A change of member or term ends the session: reads are retried, watches move, and
writes fail at once as "unknown". Watch progress notifications were rejected as the signal, since in this version
they can overtake events (etcd issue 15220). The election timeout is 750 ms; no other value was measured.

| Probe | Commit outage after the leader is killed, paused or partitioned |
|---|---|
| ReadIndex only | 0.7-1.3 s (18 runs) |
| ReadIndex, and one read through the log after 0.2 s | 0.8-1.5 s, once 5.3 s (15 runs) |
| Through the log only, never repeated (committed by mistake for ten minutes) | 21 of 45 runs took 5.1-6.3 s |
| ReadIndex, then reads through the log at growing intervals (chosen) | 0.7-1.5 s (45 runs); 0.7-1.6 s (126 kills with an immediate restart) |

The first row is no worse than the last, so the gain of the logged reads is not demonstrated by these runs. They
stay because 3.4.16 does not retry a dropped ReadIndex message (etcd issue 9566), which is the likeliest cause of
the 5.3 s. A paused or partitioned follower costs its own clients 1.0-1.2 s, and a killed one 0.1-0.6 s.

Reads of data always go through the log. Later etcd releases do retry ReadIndex, and have returned stale data
after a pause (etcd issue 20418); a stale "no such record" could make a node delete a copy. Alternating runs of 300
reads: 3.3, 3.4, 3.3 ms with ReadIndex; 4.5, 4.8, 6.6 ms through the log; 6.4, 6.9, 9.5 ms for a commit.

## Scanning two million keys

The guess was that large pages would amortize etcd's index walk. They did not: a scan of 2 million keys **never
finished**. Every page covered the rest of the range and stalled its member for longer than the failover delay,
so the client moved on and stalled the next member. A page's limit does not bound the walk; only the range does.
Object and pin keys are digests, so scans now split at digest boundaries, about 10,000 keys a request. The scan
takes 19.9 s, and the longest gap between concurrent commits is 0.13 s. Import keys are not digests and are not
split, so around a million imported scenes would need the same treatment.

## SQLite

All daemons open one file, so there is no catalog process to supervise. Polling fast enough for low latency
would burn idle CPU, so a committer writes one byte to each watcher's FIFO. A durable commit and its delivery to a
watch take 1.5 ms together. A process that is paused while it holds the write lock blocks the others; tests that
pause daemons should use etcd.

## Smaller decisions

- etcd checksums its log but not its database, and a recovery copies the winner's database to everyone. Each value
  therefore carries a CRC-32 of its key and content. Revisions and the database's own structure are not covered.
- A watch starts one revision early, so that a deletion at exactly the compacted revision cannot be skipped.
- `allow_root` is off because a model is arbitrary code. It exists for disposable containers and test machines.
- The first partition harness found each connection's source through `/proc`, at over 100 ms a connection. That
  starved the healthy links and looked like a lost quorum. The proxies now read the source from the client certificate.
