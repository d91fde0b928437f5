# Java work that outlasted its client could be billed to an old cluster

**Found by** a model, a tester of 0.6.0, by reading.

**How it showed.** Against a scripted node, a scope that ended after `close` sent its bill to a cluster of an earlier epoch.

**Cause.** Such work gets new connections, and those began with no cluster pinned.

**Fix.** They keep to the cluster of the closed ones. They still begin with only the seeds.

**Cost.** None.

**Test.** `TallyhallClientTest.workThatOutlastsItsClientKeepsToItsCluster`.
