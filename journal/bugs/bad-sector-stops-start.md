# One unreadable sector stopped every start

**Found by** a model, the tester "replication".

**How it showed.** With EIO on one sector of a log or record file, the node exited with "Input/output error", though its peers had everything.

**Cause.** Start-up let every `IOException` out.

**Fix.** `PatientReader` reads again sector by sector. A sector that fails for 4 s, while every file can be read elsewhere, is damage. Any other failure still stops the start, and names the file.

**Not taken.** Taking every failed read for damage, as was suggested: an outage of shared storage would then make all nodes replace sound logs.
At first one readable file was proof enough, which let an outage of only the record files discard them all.

**Cost.** A start with a bad sector takes 4 s longer. An error that looks just like a bad sector and passes later is still taken for one.

**Test.** `SharedLogTest.aBadSectorIsDamageThatNamesItsFile`, `readsThatFailForAMomentOrEverywhereAreNoDamage`, and `FailedReadTest`.
