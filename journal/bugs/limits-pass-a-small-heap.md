# A split workspace's limits pass the budget of a node with a smaller heap

**Found by** the model that [bounded the state](../state-bounds.md#one-figure-for-a-split-workspace). Another showed it on nine nodes in memory. **It is open.**

**How it shows.** One node has a 16th of the others' budget, and one of a workspace's two ranges. New limits by the minute took it past one and a half times that budget.
A process that runs out of heap exits, and needs a larger one.

**Cause.** Home's leader admits a limit by the room of the nodes with which it shares the workspace's ranges. Every other range must then take its copy.

**Failed attempt.** Going by all of the leader's peers. The small node need not be one, and in the test it is not.

**Not taken.** The directory could tell every node the least room in the cluster. One full node would then stop new limits in every split workspace.

**Test.** `SplitWorkspaceMemoryTest.limitsStayWithinTheBudgetOfASmallNodeThatHomeDoesNotHear`.
