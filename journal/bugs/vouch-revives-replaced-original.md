# A vouch revived a folder that had been left behind

**Found by** a model, the tester "identity", at 0.4.0.

**How it showed.** One node of two was moved, and its old machine started again. The vouch that `status` printed was accepted, and 7 of 24 keys were decided twice.

**Cause.** The witness said that the identity ran elsewhere, and `SoleReplicaCheck` threw that answer away.

**Fix.** A vouch is refused while an awaited witness answers. Word that the node has been replaced is kept for the rest of the run, and logged with the address.

**Cost.** None.

**Test.** `OutgrownDiskTest.noVouchRevivesAFolderThatWasLeftBehind`.
