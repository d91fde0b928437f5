# `restore --limits` put a later raise into an ended period

**Found by** a model, a tester of the operator's tools.

**How it showed.** A month ended with 50 of overage, and the limit was raised in the next. The restore raised the ended month, forgave the overage, and exited 0.

**Cause.** A change without a time was taken to be no later than the newest line or the backup. It can be as late as the restore.

**Fix.** The command's clock ends that window. It is used only to name periods, so a repeat loads the same items.

**Cost.** A resize in `--limits` stops the restore once a period has ended since the backup.

**Test.** `RestoreChangesTest.aRaiseWithoutATimeMayBeOfAnyPeriodUntilTheRestore`.
