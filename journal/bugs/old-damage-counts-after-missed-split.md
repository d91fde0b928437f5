# Damage that was long repaired stopped a split's children

**Found by** a model, a tester of the operator's tools, before 0.5.0 was released. [The wait for a salvage](all-logs-damaged-goes-on.md) had brought it in.

**How it showed.** node0 had once been damaged and rebuilt. Later it missed a split, and returned as node1 restarted with a damaged log. The children waited for a salvage, with one damaged disk of three.

**Cause.** A folder that was ever damaged counts every group that it does not know as damaged. Only applying a split handed the parent's repair to the children, and node0 skipped the split by a snapshot.

**Fix.** By position, not by event. Ranges only split, so a group that begins inside a repaired replica's bounds is younger than the repair. That is noted at the group's first message that says where it begins.
Bounds that a repaired replica gives up by a snapshot, or by being dropped, are kept for the rest of the run.

**Not taken.** Ending the mark once every known group has recovered. The groups that the disk has forgotten are the ones that it cannot count.

**What is left.** A restart between the parent's snapshot and the child's first message forgets those bounds, and the child counts as damaged until it has recovered.

**Test.** `VouchTest.damageThatWasRepairedDoesNotCountInASplitThatASnapshotSkips`.
