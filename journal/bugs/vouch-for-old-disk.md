# `vouch` believed an old disk that a running peer had seen newer

**Found by** a model, the tester "identity". The manual had called it undetectable.

**How it showed.** One node of three was lost, and a second came back on a volume snapshot. `status` printed a `vouch` for it, and 24 of 24 late charges were gone.
The third node had run all along, and had followed the second in every range after the snapshot.

**Cause.** Nodes remembered nothing of each other's disks, so a whole old copy looked like a restart.

**Fix.** `DiskWitness`. Every 150 ms, and before any answer to a recovering replica, a node tells those that share a range with it the last commit that it has synced,
and what it remembers of theirs. A disk that lacks that entry is old. The node logs that (`FoundOld`) and counts as damaged, so the rules for damage do the rest:
no seal, no `vouch` without a sound majority, no `--alone`. It [works during an upgrade](vouch-for-old-disk-during-upgrade.md) too.

**A hole in the first fix.** A mark in a range that the copy had dropped proved nothing, and a tester lost 21 of 21 charges by moving the busiest range away and back.
The mark now also names its last change of members, and one that is later than the tombstone shows that the range came back. The log's index would not do: a tombstone can be older than the log that it replaced.

**Not taken.**
- The log's position as the mark. It falls for good after a repair, so a peer that missed the repair would condemn a sound disk. A commit in a named group heals by itself.
- Evidence inside each range. Followers never hear each other, and a leader's commit does not mean that it has synced.

**Cost.** About 35 bytes each way every 150 ms between nodes that share a range. Old disks on most of a range's voters now wait for a salvage, as damaged ones do,
even if the remaining voter happens to have everything.

**What is left.** The memory went with the peer's process, and [is now stored](old-disk-with-no-witness.md). A copy that is newer than the last word to every peer cannot be told from the disk itself.

**Test.** `VouchTest.aDiskThatIsBehindWhatAPeerHasSeenIsNotVouchedFor`, and `aDiskThatWasOldOnceIsSoundAgainForAPeerThatMissedItsRepair` against false alarms;
`anOldDiskIsFoundByARangeThatItHadDroppedAndWasGivenAgain`.
