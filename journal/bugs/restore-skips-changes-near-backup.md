# A slow clock hid changes behind the backup

**Found by** a model, the tester "disks", on real nodes.

**How it showed.** A limit was raised, used and put back just after a backup. With no versions and a clock 60 s slow, both changes were skipped, and 2,000 became overage.

**Cause.** The last earlier line that left the limit as the backup had it was taken to be in the backup, with all before it.

**Fix.** `BackupCutoff` tries every count of lines within 5 minutes. The backup's version bounds the count. If two counts fit and give other histories, the limit is named.

**A wrong turn.** Widening every line's window to 5 minutes also made their order doubtful, though one slow clock keeps it.

**Test.** `RestoreChangesTest.aSlowClockHidesNoChangeBehindTheBackup`.
