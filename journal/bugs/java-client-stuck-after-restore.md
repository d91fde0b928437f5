# A running Java client never reached some ranges of a restored cluster

**Found by** a model, the tester "clients", at 0.4.0.

**How it showed.** After a restore in which one of three machines was new, up to 8 of 48 workspaces were never allowed, while a new client reached all.

**Cause.** The old cluster's routes had higher terms, and so were kept.

**Fix.** The client forgets its routes when its [cluster changes](java-client-follows-address-to-other-cluster.md).

**Cost.** None.

**Test.** `TallyhallClientTest.theRoutesOfAnEarlierClusterAreForgotten`.
