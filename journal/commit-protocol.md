# Commit protocol

## The problem

A cube must count as saved only when it is complete on two disks, while nodes crash, pause, return with old disks and
collect garbage. The catalog and the disks cannot be changed atomically together, so every race has the same shape: a
record is written that names a copy which has just been deleted. The costs of the data path are in `node-io.md`.

Figures are from a 32-core virtual machine with ext4, shared with other work at a load average of 30 to 70.

## One file for each object

The starting design had a directory for each attempt, with the Zarr files and a marker: fsync the data, write the
marker, fsync, rename, fsync the parent. A 12-band cube has more than 30 Zarr files, and a create with fsync costs
0.39 ms of CPU and 1.05 ms of latency here, on each of two nodes. We did not build that design.

An object is one file of checksummed extents with the marker as a trailer. It takes two fsyncs (file and directory).
The ordering of data before marker needs no fsync of its own, because the file has no valid name until all of it is
synced. A replica is a byte-for-byte copy, so second copies, repairs and downloads share one endpoint.

Extents use XXH3, not BLAKE3 (79 against 6 GB/s in cache). A saved byte is hashed at least three times: when written,
sent and received. With BLAKE3 that would be 0.5 CPU-s per GB, as much as the write itself. The checksums guard against
accidents only; the marker that holds them is bound to the record by BLAKE3.

There is no local index. The design had SQLite on each node, which would be a third copy of the truth to reconcile.
The only lookup by id without an attempt is adoption, and that lists one of 4,096 directories.

## Receipts

A node that confirms a copy returns the revision of its own registration, read *before* it checks that the file exists.
The transaction is conditional on both nodes' revisions. One rule then covers every deletion: **the node writes its
registration again, and only afterwards reads the records.** A commit with an older receipt has then either landed, and
is seen, or can never land.

| Event | Order |
|---|---|
| Restart, perhaps with an old or empty disk | Register; scan the records; leave those whose file is absent; answer and send heartbeats |
| Corrupt copy | Delete; register; leave the record |
| Sweep | Condemn the candidates; register; read their records; delete those that are still condemned and unnamed |

A receipt given during a sweep exempts its copies. Without that, a receipt with the new revision could be used between
the sweep's read and its deletions. `tests/unit/storage/test_commit.py` forces both interleavings.

Options that we rejected without building them:

- A grace period for unrecorded files. A pause longer than the period loses data.
- The controller lists what to delete. Its view lags, and a deposed leader may still send the list.
- An intent record before each copy. That doubles the catalog writes and needs its own garbage collection.

The price of the fence is that a sweep fails the commits in flight on that node once; they confirm again and retry. The
committer never deletes a file, so an unknown transaction outcome needs no special case: it reads the keys and tries
again. Attempts that lose the race stay on disk until the next sweep.

## Copies that no record names

- The record exists, but has too few live nodes: the node verifies its copy and adds itself, at start and in each
  sweep. The first version judged liveness before the node had sent three heartbeats, when every peer appears live, so
  a sweep right after a start could have deleted the last copy. Found by rereading, not by a test.
- There is no record. The node cannot tell an uncommitted attempt, a collected object and a lost object apart.
  Adopting all of them at each start would replicate whatever was collected while the node was away. So a copy is
  adopted when its cell is assigned again, when the leader names it, or by the index rebuild.

## The second copy

The peer pulls. A push from the worker while it builds would save one read from the page cache, but would tie the build
to one peer's speed and need a second code path for adoption and repair.

A peer is live if its heartbeat's revision is later than this node's third-last one, which needs no clock. Nodes read the
membership at most once a second, and only while they commit; watching it would be 40,000 events a second at 200 nodes. A
copy that takes four times the moving average (at least 1 s) is also requested from the next peer, and the slow one is
avoided for 15 s. A draining node is the last resort, since otherwise a drain and one failure stop a three-node cluster.

The first version waited for a peer without limit. That was wrong for a node that reaches the catalog but no peer: it
kept its heartbeats and its cells. It now reports an error after 5 s, unless no peer is live at all.

## A full cluster could not be emptied

A job must store its results to end, and must end to be deleted, so cubes could fill the disks beyond recovery. Job
metadata now has a reserve that nothing else may use.

A cube reserves a quarter of its int16 size before the build, and its real size before it is installed. Reserving the
upper bound would hold 64 GB on a 32-worker node that builds 2 GB cubes, and evict tiles for nothing.

## Start-up with 2 million records

`experiments/commit-protocol/reconcile.py`, SQLite on tmpfs, one run: the scan takes 5.5 s. With an empty disk, scanning
and leaving 125,000 records takes 23 s. Not measured: etcd, and the `stat` of each file from a cold cache.

Every starting node scans all records, so a restart of the whole cluster costs nodes x records. A checkpoint revision on
the disk would avoid that only until the next compaction, and would miss a file that was removed while the node was down.
The leader's view has since replaced the scan for large catalogs: see `review-core.md`.

## Failpoints

The steps of a commit take milliseconds, so random kills rarely fall between them. `service/failpoints.py` kills or
pauses a process group at a named step. `tests/integration/test_node_faults.py` crashes a real cluster at five of them
and checks by the attempt id that a cube is rebuilt only if it was not yet installed.
