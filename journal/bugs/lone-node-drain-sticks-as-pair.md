# A restart left a lone node's drain stuck on two voters

**Found by** a model that tested the operator's tools under faults.

**How it showed.** A cluster of one was moved to a new machine, and the old node was killed once on the way. Two ranges then needed both
nodes for good, and the drain never ended.

**Cause.** The move died with its requester, after the new voter was added and before the old was removed. Repair mends an even number
only by adding a voter, and there was no third node.

**Fix.** A draining node that is one of two voters in a cluster of two takes its own vote out.

**Not taken.** Shrinking every such pair: one that is left of three replicas has two copies, and a third node may come.

**Cost.** None.

**Test.** `StalledRepairTest.aLoneNodesDrainEndsThoughItRestartsAmidAMove`.

**Since 0.6.0** [a single cluster neither grows nor moves a replica](../single-or-replicated.md), so this cannot be set up. `ClusterKindTest` shows the refusals.
