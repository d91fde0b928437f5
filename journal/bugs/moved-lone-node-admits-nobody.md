# A node that was left alone admitted nobody

**Found by** a model, the tester "operations", after the first fixes for 0.5.0.

**How it showed.** A cluster of one was moved by joining, draining and removing. No node could join it until it was restarted.

**Cause.** `SoleReplicaCheck` ended its rounds for good on a node with no only replica, which is every node that has just joined. A lone node admits nobody until a round has heard a seed.

**Fix.** The rounds never end.

**Cost.** Each node looks through its replicas four times a second.

**Test.** `OutgrownDiskTest.aNodeThatIsLeftAloneAdmitsASeed`.

**Since 0.6.0** [a single cluster neither grows nor moves a replica](../single-or-replicated.md), so this cannot be set up. `ClusterKindTest` shows the refusals.
