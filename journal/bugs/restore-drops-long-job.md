# A restore did not bill a job that had outlasted its hold by hours

**Found by** a model, the tester "b-restore". 0.4.0 has it too. A job of 36 hours had 700 in the old cluster and 0 in the restored one, with exit 0.

**Cause.** Its line has the reserve's time, which was older than the backup's oldest key, so it was taken as billed and forgotten. But the backup had its hold as expired.

**Fix.** Work can be recorded only once its hold has expired. If that was after the oldest key, the backup would have the record, so the line is billed.

**Cost.** None.

**Test.** `RestoreWorkTest.aJobThatOutlastedItsHoldIsBilledThoughItBeganBeforeTheOldestKey`.
