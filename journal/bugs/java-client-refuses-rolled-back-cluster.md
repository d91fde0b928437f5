# A running Java client refused a cluster that was restored to 0.4.0

**Found by** a model, the tester "clients", by reading. It was shown in a unit test, not on real nodes.

**How it showed.** Once its cluster had said that all its nodes name it, the client took every node without a name for a stranger, even at all its seeds. It would give up on its open commits.

**Cause.** `ClusterPin` counted only the seeds that named a cluster.

**Fix.** "No name" is a vote like any other, and all seeds together change the cluster. It counts only from when the pinned cluster's nodes all have names,
so a hello from the time of the upgrade has no say. The cluster that was left stays refused, since its nodes may still run at learned addresses.

**Cost.** None.

**Test.** `ClusterPinTest.allTheSeedsTogetherLeadToAClusterThatHasNoName`.
