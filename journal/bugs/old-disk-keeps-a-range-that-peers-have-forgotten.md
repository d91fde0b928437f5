# An old disk could not rejoin once its peers had forgotten an ended range

**Found by** a model that worked on [tombstones](../tombstones.md). Another, which reviewed 0.8.0, wrote the fix.

**How it showed.** A node had dropped over 65,536 replicas. An older copy of a disk asked about one of them for ever, and had to be emptied.

**Cause.** A node that may lack a tombstone answers no question about that range. But it can often prove by position that the range was merged away, and `RaftInbox` returned before it tried.

**Fix.** It tries that first.

**Cost.** None.

**Left.** A false positive of the filter of forgotten ranges can still leave a range that needs a salvage. Only exact tombstones would end that.

**Test.** `ForgottenGroupsTest.anOldDiskDropsARangeThatItsPeersHaveForgotten`, which was expected to fail.
