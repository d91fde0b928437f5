# In a cluster of two, a move that was cut short blocked every drain

**Found by** a model that tested the core under faults.

**How it showed.** A node was killed between the two steps of a move, so the range kept two voters. `drain` then said "only 1 nodes would be left for 2 replicas".

**Cause.** A [draining node leaves such a pair](lone-node-drain-sticks-as-pair.md), but the check before a drain took the pair's size for one that must be kept.

**Fix.** That check leaves pairs out. With three members or more, it still asks for three replicas.

**Not taken.** Shrinking the pair unasked, for the reason given there. So the tester's script, which waits for that, still fails; its drain is accepted.

**Cost.** None.

**Test.** `StalledRepairTest.oneOfTwoNodesIsDrainedAfterAMoveWasCutShort`.

**Since 0.6.0** [a single cluster neither grows nor moves a replica](../single-or-replicated.md), so this cannot be set up. `ClusterKindTest` shows the refusals.
