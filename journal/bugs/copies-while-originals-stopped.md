# Originals and their copies ran as two clusters that could talk

**Found by** a model, the tester "identity", at 0.4.0.

**How it showed.** All three folders were copied and started elsewhere, and then the originals were started again. Both clusters were healthy, and 24 of 24 keys were decided twice.

**Cause.** A node at its usual address asked nobody, and a node that had moved forgot its old address.

**Fix.** A node that has moved keeps calling its former addresses (`Succession`). An original whose fellow voters were all left behind too marks itself as a copy. If it has been ready for 10 s the caller does, so that a trial cannot stop a live cluster.

**Not taken.** Asking the seeds at each start: the originals' seeds seldom name the new addresses.

**What remains.** Originals that cannot be reached, or that start while the moved nodes are down, see just what they would after a power cut. Those that elect within the 200 ms between two calls decide until the next.

**Cost.** Five small calls a second to each former address, at most four. The node file has a new field.

**Test.** `MovedFoldersTest.aClusterThatWasLeftBehindStaysOutForGood` and `aTrialGivesWayOnceItCanReachTheLiveCluster`.
