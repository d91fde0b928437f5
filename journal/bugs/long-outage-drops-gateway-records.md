# An outage of over an hour lost the gateways' records

**Found by** a model that read the code for records that outwait their keys.

**How it showed.** A node gave up each record and refund after an hour without a decision, though keys are remembered for a day. So a timeout decided an amount.

**Cause.** The hour was there so that one stalled workspace could not keep a node's memory for follow-ups for good.

**Fix.** After an hour a call goes to the back of the line on disk, and a record says how old it is from then on. If there is no room there, it goes on in memory. Only the cluster's answer ends it.

**Cost.** A range that never returns keeps its calls on that disk, within the bound of 1 GiB.

**Tests.** `GateTest.aWorkspacesFollowUpsTakeTurnsInAWindowAndLeaveMemoryAfterAnHour`, which used to assert the loss, and `aRecordThatCannotLeaveMemoryAfterAnHourGoesOnAndSaysHowOldItIs`.

## What is left

A node took 100 records in an outage, was stopped, and started 30 hours later. All got `too_old`. After 3 hours, all were billed.

**No fix is possible.** Take a second history, in which the stopped node's folder was copied. The node then ran and billed the records, and 30 hours later the copy was put back.
The node has the same bytes in both, and the cluster has forgotten the keys. So billing them in the first history bills them twice in the second. A longer `retention-hours` moves the edge.

**Case.** `testing/known-issues/cases/stored-records-outwait-retention.py`.
