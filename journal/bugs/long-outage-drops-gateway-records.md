# An outage of over an hour lost the gateways' records

**Found by** a model that read the code for records that outwait their keys.

**How it showed.** A node gave up each record and refund after an hour without a decision, though keys are remembered for a day. So a timeout decided an amount.

**Cause.** The hour was there so that one stalled workspace could not keep a node's memory for follow-ups for good.

**Fix.** Only the cluster's answer ends a call. After an hour, a record says how old it is.

**A fix that failed.** At first an hour-old call moved to the back of the line on disk. A model found that a full disk then lost its old file without getting the new one, so a kill lost 3,328 of 20,000. Keeping the old file until the new one is written could jam the folder at its bound. The move made room for only one memory's worth an hour, so it was dropped.

**Cost.** While one stalled workspace's calls fill that memory, other undecided calls wait on disk until its range is back.

**Tests.** `GateTest.aWorkspacesFollowUpsTakeTurnsInAWindowUntilTheyAreDecided`, which used to assert the loss, and `anHourOldRecordSaysHowOldItIsAndKeepsItsCopy`.

## What is left

A node took 100 records in an outage, was stopped, and started 30 hours later. All got `too_old`. After 3 hours, all were billed.

**No fix is possible.** Take a second history, in which the stopped node's folder was copied. The node then ran and billed the records, and 30 hours later the copy was put back.
The node has the same bytes in both, and the cluster has forgotten the keys. So billing them in the first history bills them twice in the second. A longer `retention-hours` moves the edge.

**Case.** `testing/known-issues/cases/stored-records-outwait-retention.py`.
