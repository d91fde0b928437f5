# A backup could hold a record that its format did not allow

**Found by** a model, reading the change that added `LATE` records.

**How it showed.** It had not shown yet. Release 0.4.0 would have begun to restore such a backup, and failed at the first such record.

**Cause.** The record came with cluster format 5, and the backup's format stayed 3.

**Fix.** Backups have format 4, which 0.4.0 refuses by its number. A restore's steps wait for cluster format 5.

**Test.** `RestoreTargetTest.releasesThatCannotReadEveryRecordAreKeptFromTheBackup`; `ReleasedBackupTest` opens formats 1 to 3.
