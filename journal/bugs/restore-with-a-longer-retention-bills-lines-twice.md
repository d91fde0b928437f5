# After a restore with a longer retention, old lines were billed twice

**Found by** a model that tested the fixes for 0.9.0. No release had it.

**How it showed.** 100 lines were billed, and 30 hours later the cluster was restored into one with a retention of 72 hours. `bill-log` billed them again, and `feed --into` set their 100 rows aside as lost.

**Cause.** Both took a key that the restored cluster lacked, and that was within its retention, for one that the restore had lost. But the backup's cluster had forgotten it by a shorter retention, and its usage was in the backup. A restored cluster does not know what its backup had forgotten.

**Fix.** Both conclude that only for the last 24 hours, which every retention covers. `bill-log` checks that itself, so it holds against nodes of 0.8.0 too.

**Cost.** With a longer retention and a backup that is over a day old, the earlier lost lines are named as `too_old` and not billed, and their rows stay in the table. Carrying the backup's time of forgetting into the restored stores would end that, but would not cover a cluster that 0.8.0 has restored.

**Tests.** `LogFollowerTest.aRestoreBringsBackNoLineThatAShorterRetentionMayHaveForgotten`, `LineItemsTest.aRestoreWithALongerRetentionClaimsNoRowsThatItsBackupHadForgotten`, and `restore-with-a-longer-retention-bills-lines-twice.py`.
