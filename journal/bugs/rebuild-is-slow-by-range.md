# A wiped node was rebuilt at 12 ranges a second, however empty

**Found by** a model, the tester "history": 1,024 empty ranges took 96 s, all that time on two replicas.

**Cause.** A taker admits three arrivals at once, and repairs began only on a tick, four times a second.

**Fix.** A repair that ends starts one more.

**A fix that failed.** That alone changed nothing: each tick offers more than three, so the taker had always just refused, and was left
alone for 200 ms. An arrival now ends that pause. The tester's guess, `MOVES_AT_ONCE`, was not the bound.

**A second cause.** It still took 60 s, and the logs showed mostly one copy at a time. A node that has never been ready took load only while it was caught up,
which it is not while a copy arrives. So it closed itself during each one. Having caught up once is now enough. It takes 45 s, at 30 ranges a second: three arrivals of about 100 ms each.

**Cost.** None: no more copies run at once than were meant to.

**Tests.** `StalledRepairTest.aThousandEmptyRangesAreRebuiltWithinAMinute` and `aWipedNodeStaysOpenToCopiesWhileOthersArrive`.
