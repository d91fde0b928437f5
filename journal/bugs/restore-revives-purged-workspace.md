# A restore revived a purged workspace

**Found by** a model that tested the operator's tools. Old lines stopped the restore, and `--accept-guesses` brought the workspace back.

**Cause.** Every line of a name that the backup lacks was taken as missing.

**Fix.** A line is left out if the workspace has had no limit since a day after it.

**Cost.** None was found.

**Test.** `RestoreSignUpsTest.aLineFromBeforeAPurgeBringsNothingBack`.
