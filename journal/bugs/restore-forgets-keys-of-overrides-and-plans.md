# A restore forgot the keys of overrides and plans

**Found by** a model that tested the operator's tools. A resent change undid a later one. A second restore also made an override again that the first had undone.

**Cause.** Their lines lost the `key` when they were read, and every override was made again, however old.

**Fix.** Both get their records, and resends in the log are joined. Overrides from before the backup or an earlier restore are left out.

**Cost.** None was found.

**Test.** `RestoreSignUpsTest` and `RestoredCustomersTest`. `RestoreSubjectsTest.aSecondRestoreLeavesOutTheOverrideThatTheFirstUndid` shows the second restore.
