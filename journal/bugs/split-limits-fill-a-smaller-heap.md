# A split workspace's limits filled a node with a smaller heap

**Found by** a model that read the code, and then showed it on nodes in one process.

**Cause.** Home admits a new limit for all its ranges, but heard only its own peers' budgets.

**Fix.** From format 9 each answer to a census tells how much the holder's nodes have free, and home goes by the least. Every change is acknowledged after a census, and a refusal starts one, so the figure is at most one change old.

**Left open.** The first change that a new leader of home makes, before any census, is judged as before. A census ahead of every change would close that, at one more round trip.

**Test.** `SplitWorkspaceMemoryTest.limitsStayWithinTheBudgetOfASmallNodeThatIsNoPeerOfHome`.
