# A node that had missed a split was ready with empty replicas

**Found by** a model, the tester "replication": 257 of 269 replicas were empty.

**Cause.** Readiness waited only for replicas that knew themselves voters, or were on a damaged disk. A missed split's children know nothing.

**Fix.** Before its first readiness a node waits for every empty replica that has a leader.

**Cost.** A node that starts while a move to it is under way waits for that copy too.

**Test.** `SplitTest.aNodeThatMissedASplitHasNotCaughtUpWhileTheChildIsEmpty`.
