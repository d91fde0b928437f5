# A second wide split gave up on an idle cluster

**Found by** two models, the testers "replication" and "ledger".

**How it showed.** From 200 ways to 400, `split` ended `unknown` after 29 s and blamed a missing leader, though every range had one.

**Cause.** The ranges are cut one at a time, and all shared one growing pause and one deadline.

**Fix.** Each cut starts both anew, for up to 130 s in all. The message says which of the two ended the call.

**Not taken.** Cutting many ranges at once: each asks separately whether its nodes have the memory.

**Cost.** None.

**Test.** `StalledRepairTest.everyRangeOfAWideSplitCanBeCutAgainInOneCall`.
