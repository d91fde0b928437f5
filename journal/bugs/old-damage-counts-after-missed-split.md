# Damage that was long repaired stopped a split's children

**Found by** a model, a tester of the operator's tools, before 0.5.0 was released. [The wait for a salvage](all-logs-damaged-goes-on.md) had brought it in.

**How it showed.** node0 had once been damaged and rebuilt. Later it missed a split, and returned as node1 restarted with a damaged log. The children waited for a salvage, with one damaged disk of three.

**Cause.** A folder that was ever damaged counts every group that it does not know as damaged. Only applying a split handed the parent's repair to the children, and node0 skipped the split by a snapshot.

**Fix.** By position, not by event. Ranges only split, so a group that begins inside a repaired replica's bounds is younger than the repair. That is noted at the group's first message that says where it begins.
Bounds that a repaired replica gives up by a snapshot, or by being dropped, are kept too, the last 4,096 of them.

**Not taken.** Ending the mark once every known group has recovered. The groups that the disk has forgotten are the ones that it cannot count.

**A gap in the fix.** At first those bounds were only in memory. A model showed the same stall, in a cluster in memory, after a restart between the parent's snapshot and the child's first message.
The checkpoint now ends with them, at 48 bytes each and only in a folder that was ever damaged, and replay finds the later ones in the log. New damage still forgets them all.

**Tests.** `VouchTest.damageThatWasRepairedDoesNotCountInASplitThatASnapshotSkips`, and the two after it.
