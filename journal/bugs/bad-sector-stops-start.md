# One unreadable sector stopped every start

**Found by** a model, the tester "replication".

**How it showed.** With EIO on one sector of a log or record file, the node exited with "Input/output error", though its peers had everything.

**Cause.** Start-up let every `IOException` out.

**Fix.** `PatientReader` reads again sector by sector. A sector that fails for 4 s, while the disk around it can be read, is damage. Any other failure still stops the start, and names the file.

**Not taken.** Taking every failed read for damage, as was suggested: an outage of shared storage would then make all nodes replace sound logs.

**Cost.** A start with a bad sector takes 4 s longer. An error that looks just like a bad sector and passes later is still taken for one.

**Test.** `SharedLogTest.aBadSectorIsDamageThatNamesItsFile`, `readsThatFailForAMomentOrEverywhereAreNoDamage`, and `FailedReadTest`.
