# A drain that could never end was accepted

**Found by** a model, the tester "operator".

**How it showed.** One node of three died and was removed. The drain of a second was accepted, and waited for ever.

**Cause.** The check took the replicas that a cluster of two would want, which is one. But no range shrinks.

**Fix.** It also takes the voters of the node's largest range.

**Cost.** None.

**Test.** `StalledRepairTest.aDrainIsRefusedIfItsRangesAreLargerThanWhatIsLeft`.
