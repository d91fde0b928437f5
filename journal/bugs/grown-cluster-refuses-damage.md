# A node of a grown cluster refused to start as "the only replica"

**Found by** a model, the tester "replication".

**How it showed.** A cluster had grown from one node to three. After one byte of a log rotted, that node exited at every start.

**Cause.** The log, replayed up to the damage, showed the voters from before the growth.

**Fix.** After lost state only the node file says whether the node has an only replica. Starting from the earlier voters is safe, because a
[damaged quorum](all-logs-damaged-goes-on.md), and so a damaged only voter, never ends its recovery by itself.

**Cost.** If a node became an only voter within a second before the damage, it waits for a salvage where it used to refuse.

**Test.** `OutgrownDiskTest.aLogThatIsCutBeforeTheGrowthIsRebuiltFromPeers`.
