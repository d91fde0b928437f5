# A restore gave a subject's threshold a new id without a word

**Found by** a model that tested the fixes of 0.9.0 on real processes. The model that wrote them had suspected it. 0.8.0 does not have it.

**How it showed.** After a backup, a limit for each subject was raised, cut again and changed nine times more. A subject then reached 80%. The restored cluster sent that alert again under another id, and the restore named nothing.

**Cause.** The id counts how often the subject's thresholds were armed again. The old cluster's sweep saw the raise, but a limit keeps only its last eight changes, and a restore judges the subject by those.

**Fix.** A restore names the limit if more than eight such changes follow the backup. With `--accept-guesses` the id can still differ.

**Cost.** Such a limit is named even if none of the lost changes mattered.

**Tests.** `FormatsTest`, and `restore-gives-a-users-threshold-a-new-id.py` in `testing/fixed-faults/`.
