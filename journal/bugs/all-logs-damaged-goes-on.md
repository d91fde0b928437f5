# Voters that all knew their logs to be cut went on

**Found by** a model, the tester "disks".

**How it showed.** The last sector of the log was zeroed on three nodes, as a power cut may do. All logged damage, elected, and said healthy; 21 of 300 keys were decided again.

**Cause.** Two. Frames were packed, so each write rewrote a sector that held acknowledged frames. And `RestartRecovery` asked for sound voters only after a `vouch`.

**Fix.** A frame's body is padded to the end of its 4 KiB sector. The padding is inside the checksum, and earlier releases read past it.
A damaged replica does not end its recovery while damaged voters are a quorum; `status` then advises a salvage.

That wait is for good, so a false mark of damage now matters. A folder that was ever damaged marked every later child of a split, and two such nodes
with a power cut at a split would have waited for nothing. So a repaired parent hands its repair on to its children, and counts as repaired only once it has applied every older split.

**Not taken.** Trusting a sound voter that led last: the damaged ones may have forgotten a later term in which they committed without it.

**Cost.** A sync takes at least 4 KiB of log, which counts towards the next checkpoint, so a node with small frames checkpoints more often.
Two damaged logs of three stop a range even if the third happens to have everything.

**Test.** `SharedLogTest.noTwoFramesShareASector` and its crash test, now that a torn write in `MemoryDisk` may spoil a whole sector;
`RestartRecoveryTest.aQuorumOfVotersWithCutLogsElectsNobody`; `DiagnosisTest.aMajorityOfDamagedVotersWaitsForASalvage`;
`VouchTest.aChildThatIsYoungerThanItsParentsRepairIsNotDamaged`.
