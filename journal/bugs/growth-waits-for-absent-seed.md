# A lone node that is restarted with seeds waits for all of them

**Found by** a model, the tester "identity", at 0.4.0.

**How it showed.** A lone node was restarted with two new seeds, of which one was started. It served nothing until the other was. The manual said that one member's answer would do.

**Cause.** The manual described the rule that [confirmed old disks](stale-witness-confirms-lone-disk.md). The wait itself is right.

**Fix.** None for the wait. The node sees a lone disk, one empty seed and one that does not answer. It sees the same if its disk is old, the cluster has grown through the silent seed, and the empty one is being added now. Serving in the one case decides keys twice in the other. So the runbook now starts the new nodes first, which leaves only the restart's own outage, and a lone node admits nobody while it waits.

**Not taken.** A majority of the seeds: two empty nodes that are added to three then confirm an old disk. Taking a refused connection for an empty node: a stopped member refuses too.

**Cost.** None.

**Test.** `OutgrownDiskTest.aLoneNodeWaitsForEverySeedAndAdmitsNobodyMeanwhile` pins the wait.

**Checked** by a model that did not write this. It holds: the silent seed may be the only one that has seen the cluster grow.

**Since 0.6.0** [a single cluster neither grows nor moves a replica](../single-or-replicated.md), so this cannot be set up. `ClusterKindTest` shows the refusals.
