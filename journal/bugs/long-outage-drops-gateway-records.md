# An outage of over an hour lost the gateways' records

**Found by** a model that read the code for records that outwait their keys.

**How it showed.** A node gave up each record and refund after an hour without a decision, though keys are remembered for a day. So a timeout decided an amount.

**Cause.** The hour was there so that one stalled workspace could not keep a node's memory for follow-ups for good.

**Fix.** Only the cluster's answer ends a call. After an hour, a record says how old it is. If other calls wait on disk then, and the disk has room, it goes to the back of their line. Its old copy is dropped only once the new one is written.

**Two fixes that failed.** At first every hour-old call moved, whether or not the disk had room. A model found that a full disk then lost its old file without getting the new one, so a kill lost 3,328 of 20,000. Then no call moved at all. Another model found that a lost range's records now kept a healthy workspace's on disk until they were too old to bill.

**Cost.** While one stalled workspace's calls fill that memory, other undecided calls wait on disk. Only one memory's worth makes way each hour, and none while the disk is full.

**Tests.** `GateTest.aWorkspacesFollowUpsTakeTurnsInAWindowUntilTheyAreDecided`, which used to assert the loss, `anHourOldRecordSaysHowOldItIsAndKeepsItsCopy`, and `hourOldCallsMakeWayForStoredOnesAndKeepTheirCopiesMeanwhile`.

## What is left

A third model showed that the hourly move only narrows that loss. Behind 120,000 records for a lost range, a healthy workspace's 100 were given up after 32 hours. Stored files are read in order, so a fix needs a line on disk for each range or workspace, and that was not built. The case is `testing/known-issues/cases/records-wait-behind-lost-ranges-backlog.py`.

A node took 100 records in an outage, was stopped, and started 30 hours later. All got `too_old`. After 3 hours, all were billed.

**No fix is possible.** Take a second history, in which the stopped node's folder was copied. The node then ran and billed the records, and 30 hours later the copy was put back.
The node has the same bytes in both, and the cluster has forgotten the keys. So billing them in the first history bills them twice in the second. A longer `retention-hours` moves the edge.

**Case.** `testing/known-issues/cases/stored-records-outwait-retention.py`.
