# A restored commit's key was forgotten up to a day early

**Found by** a model, the tester "disks", on real nodes.

**How it showed.** A hold was committed 23 hours after its reserve. Seven hours later the restored cluster had forgotten the key, and billed the resent job again.

**Cause.** The record was stored under the line's time, which is the reserve's.

**Fix.** Every record that a restore makes is stored under the time at which the new cluster's ranges began the restore. That is later than any end in the old cluster, whatever the call and the log's clock. `decided_at` is kept, by the `LATE` record.

**Cost.** The new cluster must run 0.5.0. The command's own clock was no choice: a range skips a record that is ahead of its log.

**Test.** `RestoreTargetTest.aKeyOfTheWorkIsRememberedFromTheRestoreOn`.
