# `vouch` believed an old disk once its witness had restarted

**Found by** a model, as what [the first fix](vouch-for-old-disk.md) left. Narrowed; the rest cannot be fixed.

**How it showed.** node1's disk was copied, and node0 saw it decide more. All three crashed, node2 for good, and node1 came back on the copy.
`status` advised a `vouch`, and the charges that node0 had missed were gone.

**Cause.** What a node had seen of its peers' disks was only in memory, and a power cut is the likeliest time for both a lost machine and a restored one.

**Fix.** A node logs each peer's mark when it has changed, at most every 150 ms, and its checkpoint has them all (`Testimony`).
A mark that comes from the witness's disk is *recalled*. A disk that lacks it is refused `vouch`, `--alone` and its seal, like a damaged one.

**A design that was dropped.** Counting a recalled mark like any other. Volume snapshots of a running cluster are never of one instant, so the latest would condemn
the other two, and the trial that the manual describes would wait for a salvage. So a recalled mark does not stop a recovery in which every member answers.

**Cost.** About 30 bytes of log for each peer that has committed something, every 150 ms. A node that is otherwise idle syncs for that.

**What is left, and why.** Take two histories in which node0 is cut off, node1's disk is then copied, and in the end node2 is lost. In one, node1 and node2 decide more and node1 comes back on the copy.
In the other, both lose power at the moment of the copy, and node1 comes back on its own disk. node0 and node1 have the same bytes and have had the same messages in both.
A `vouch` that is accepted in the second, an ordinary power cut, is accepted in the first. There an old disk and a lost one are a majority, which P9 does not cover.
The same holds for a copy that lacks only the last 300 ms that node0 could have seen.

**Not taken.**
- Refusing unless the witness was in touch to the end. It cannot know that after a power cut, so every power cut that costs a machine would end in a salvage, which recovers no more.
- Telling a copy by its files' inode numbers or birth times. A volume snapshot keeps them, and a folder that was rescued from a dead machine does not.

**Test.** `VouchTest.aPeerRemembersADiskAcrossItsOwnRestart`, and `snapshotsOfDifferentInstantsStillMakeACluster` for the other side.

**Checked** by a model that did not write this. It holds: no disk that is left has the charges, or any sign of them. The last 300 ms are a bound of this design, which only a wait for every replica would close.

**Narrowed again in 0.6.0.** The [boot note](../boot-note.md) exposes any old copy unless the machine has rebooted, and a `vouch` needs `--accept-loss`. The case that showed the rest passed, since it had no reboot, and was deleted. The manual states the rest as a limit.
