# A trial's folder made real nodes drop their replicas

**Found by** a model, a tester of disks.

**How it showed.** A trial rehearsed replacing two disks, and the third node's folder was put back. The two real nodes dropped up to 12 of 13 replicas each. After a salvage 23 and 18 of 24 confirmed keys were gone.

**Cause.** The trial's members were later by term and generation, and a node believed its removal from anyone: from any replica's report, and from whichever replica stood in for the directory's leader.

**Fix.** Only a replica that has recovered can tell a node that it was removed (`Reports.noteRemoval`). One of the directory that still waits for its peers leaves such ranges out of its reply.
The trial's folder never recovers, since its new members do not exist.

**A fix that failed.** With only the first half, a real node still dropped 4 and 13 replicas.

**Cost.** A removed replica stays on its disk until one of the range's or the directory's has recovered.

**Test.** `TrialFolderTest.noRealReplicaIsDroppedBecauseATrialRemovedItsNode` and `TrialDirectoryTest`.
