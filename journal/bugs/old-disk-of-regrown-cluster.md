# The disk of a node that had been left alone decided keys again, after its cluster had grown anew

**Found by** a model, in what [an earlier fix](first-disk-without-seeds.md) had left.

**How it showed.** Two founders shrank to one, two new nodes joined, and the first was restarted without `seeds`. Its disk from when it was alone was put back beside frozen peers, and decided 24 of 24 keys again.

**Cause.** Such a disk knows no other node, so only the settings can name a witness. Only a node that had *founded* its cluster alone was made to keep them.

**Fix.** The node file notes for good that the node has had an only replica and known no other member, in the same write that makes it so. Such a node does not start beside peers unless its seeds name another address.
If they are taken out together with the disk's return, that is [the case of the old settings](first-disk-with-old-settings.md).

**Second fix.** A cluster that shrank and grew again under 0.4.0 has no such note. Its directory can tell that its oldest member [may have been alone](first-disk-of-removed-node.md).
That node needs the seeds too, unless one of its fellow founders is still a member. On processes it was refused at its upgrade and started with seeds, and one of three founders needed none.

**Not taken.** The demand on every node of 0.4.0 that is no founder, or on every oldest member: founders that share one seed would stop at their upgrade.

**What is left.** The check reads the node's own replica of the directory. A node that has given that away starts without seeds, and then is a case of the old settings. Nothing else in a folder of 0.4.0 says that it was alone. `expectedToFailSoDoesOneThatHasGivenAwayItsReplicaOfTheDirectory` shows that start.

**Cost.** The setting. The oldest member of a cluster from 0.4.0 also needs it once all its fellow founders have been replaced, though it was never alone.

**Test.** `SeedsAfterGrowthTest.soDoesOneThatWasLeftAloneAndHasPeersAgain`, `soDoesOneThatWasLeftAloneOnTheLastRelease` and `oneOfTwoFoundersOfTheLastReleaseNeedsNoSeedAfterGrowth`.

**Closed in 0.6.0.** [A single cluster no longer grows](../single-or-replicated.md), and an earlier folder waits for an operator. The code above is gone, and `ClusterKindTest` replaces its tests and case.
