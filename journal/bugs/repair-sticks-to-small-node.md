# A repair kept trying a node that had no room

**Found by** a model, the tester "replication".

**How it showed.** A small node refused 42 copies in 102 s, while five ranges stayed on two replicas and a large node stood empty.

**Cause.** An offer weighed only the heap. Nothing told the move that its copy was refused, and the next repair preferred a copy already begun.

**Fix.** A move asks its taker once a second, and ends if the copy was refused. The taker then refuses offers of that range, for up to a
minute after its learner is gone. A repair prefers any node that has not lately been without room, which also covers a full heap.

**Not taken.** Closing the small node to all offers would keep from it the ranges that do fit. The records' size in the offer: the taker
knows their cost in index memory only when it has them.

**Cost.** One call a second for each move that is copying.

**Test.** `StalledRepairTest.aRepairLeavesATakerWithNoRoomForOneThatHasSome`.
