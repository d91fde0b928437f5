# Two old disks revived a range whose tombstone was forgotten

**Found by** a model that read the journal on [tombstones](../tombstones.md). We reproduced it with a bound of two tombstones, and not on real processes, where it takes 65,536 dropped replicas.

**How it showed.** A range moved off two nodes and was merged away, and its third voter forgot the tombstone. The two returned on old disks, and elected a leader for it.

**Cause.** The third voter answered as a blank, damaged replica. That stops a majority of such replicas, but here the majority took itself for sound, and had heard from everyone.

**Fix.** A node does not answer a question about a group that it may have forgotten, unless a leader has called it or it still shares some group with the asker. In that case it has a mark of the asker's disk, which shows an old one.
The silent node still runs, so a vouch is refused too.

**Cost.** Past 65,536 dropped replicas, a range may add such a node as a learner and lose its power before calling it. It then waits until that node is stopped and the others are vouched for.

**Left.** By reading, two old disks can still revive the range if they share other groups with the third voter and that one has rebooted too. All three then look like a set of snapshots.

**Test.** `ForgottenGroupsTest.twoOldDisksCannotReviveARangeWithAFormerVoterThatHasForgottenThemAll`.
