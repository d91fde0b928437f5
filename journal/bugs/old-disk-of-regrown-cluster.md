# The disk of a node that had been left alone decided keys again, after its cluster had grown anew

**Found by** a model, in what [an earlier fix](first-disk-without-seeds.md) had left.

**How it showed.** Two founders shrank to one, two new nodes joined, and the first was restarted without `seeds`. Its disk from when it was alone was put back beside frozen peers, and decided 24 of 24 keys again.

**Cause.** Such a disk knows no other node, so only the settings can name a witness. Only a node that had *founded* its cluster alone was made to keep them.

**Fix.** The node file notes for good that the node has had an only replica and known no other member, in the same write that makes it so. Such a node does not start beside peers unless its seeds name another address.
If they are taken out together with the disk's return, that is [the case of the old settings](first-disk-with-old-settings.md).

**What is left.** A cluster that shrank and grew again under 0.4.0 has no such note.

**Cost.** None beyond the setting.

**Test.** `SeedsAfterGrowthTest.soDoesOneThatWasLeftAloneAndHasPeersAgain`.
