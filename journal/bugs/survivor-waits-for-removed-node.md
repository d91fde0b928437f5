# The last node of two waited for the one that had just been removed

**Found by** a model, while it set up [another case](first-disk-without-seeds.md).

**How it showed.** One node of two was drained and removed, and the other was restarted at once. In one run of three it then waited for word from the removed node.

**Cause.** An only replica asks the witnesses in `node-1` whether its disk is old, before it applies its log. `remove` answered once the directory had the change, and that file followed with the next heartbeat, up to a second later.

**Fix.** The directory's leader, which is the survivor, answers a removal only once its file no longer has that witness. That holds for a kill too, and whichever node was asked.

**Not taken.** Saving the file at a clean stop, which leaves the kill. Looking for the removal in the log at start-up, which would believe the disk that is in doubt.

**Cost.** Two small synced writes in such a removal. A node that dies before `remove` has answered may still wait, and `status` advises a `vouch`.

**Test.** `SeedsAfterGrowthTest.theLastNodeMayBeKilledAsSoonAsTheOtherIsRemoved`.

**Since 0.6.0** [a single cluster neither grows nor moves a replica](../single-or-replicated.md), so this cannot be set up. `ClusterKindTest` shows the refusals.
