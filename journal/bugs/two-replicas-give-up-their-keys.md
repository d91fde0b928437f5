# Two replicas deleted their records, and one lost disk then lost every key

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** node0 and node1 were about 60% full. Each came back behind, was offered a whole copy that did not fit, and deleted its own records to make room.
node1 then caught up from a log, and voted with no records. When node2 lost its disk, the records of all 430,000 acknowledged keys were gone.

**Cause.** `SnapshotReceiver.makeRoomFor` took "the range has committed an entry that I lack" as proof that a majority without it had the *records*. It proved that only of the entries.

**Fix.** That code is gone. A replica deletes no record of a range that it holds until the record expires, and a copy [needs no room for what the node has](../copies-that-fit.md).

A node of 0.8.0 deletes its records only for a copy whose header says that it is whole. Until every node reads format 9, a sender says so only to a replica that is empty or damaged.
So a half-full node of 0.8.0 stays behind a new sender, with its records, until it is upgraded. A node of 0.8.0 can still do it if its sender is of 0.8.0 too, or if its records are damaged already.

**Cost.** See the design.

**Tests.** `TightCopyTest`, `RecordCareTest.aNodeThatMayBeOfAnEarlierReleaseIsNotToldThatACopyIsWhole`, the simulation's `RecordWatch`, and `testing/fixed-faults/two-replicas-give-up-their-keys.py`.
