# One failed read stopped most workspaces for a day

**Found by** a model, the tester "disks".

**How it showed.** After one EIO, 39 of 40 workspaces got `busy` and backups failed, also after a restart. `status` said healthy.

**Cause.** `FileCursor` turned a failed read into zeros, which failed their checksum, so the loss was stored like rot. Only a peer could end it.

**Fix.** A failed read is tried again for its one block. If that fails too, the block goes to `UnreadableBlocks`: its keys are refused and fetched from peers,
while `Rereader` tries it every second and ends the loss when it passes. Nodes report the ranges whose records they lack, and `status` shows them.

**Not taken.** Ending stored losses whose blocks read well: the manifest does not say which block a loss came from, so that could end another's.

**Cost.** A restart forgets which blocks were unreadable, and the first read finds out again. A loss that an earlier release stored stays until it is repaired or expires.

**Test.** `FailedReadTest`, `DiagnosisTest.aVoterThatLacksKeyRecordsIsNoReplicaOfThem`, and the simulation's `FAILED_READS`.
