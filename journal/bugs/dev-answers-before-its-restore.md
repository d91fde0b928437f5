# A `dev` cluster answered callers and then took a restore

**Found by** a model that compared random workspaces before and after a restore. A final report got `not_found`, and the restore then brought its hold back.

**Cause.** Such answers were in no log, so the cluster still seemed unused.

**Fix.** Before an empty range says `not_found` or `no_limit` to a call on a key, it logs that it takes no restore. A look-up does not count. Refusing every `dev` cluster would have broken each rehearsal that follows the manual.

**Cost.** One more entry, once for each empty range.

**Test.** `RestoreTargetTest.aClusterThatHasCalledAHoldUnknownTakesNoRestore`.
