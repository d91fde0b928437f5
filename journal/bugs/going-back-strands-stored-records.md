# Going back to 0.6.0 left stored records unbilled

**Found by** a model that tested the upgrade. No release had it.

**How it showed.** An upgraded node took 200 Envoy records in an outage, and was put back on 0.6.0. None was billed, and nothing was logged.

**Cause.** Release 0.6.0 does not know `follow-ups/`, and the steps for going back did not mention it.

**Fix.** The steps now have the new release empty that folder first, and a node that stops with calls in it logs a warning. They name the folder and not the gauges, since the stop itself can store more.

**Not taken.** The node cannot bill the records before it stops, since the cluster is down. Marking the data so that 0.6.0 refuses it would block the way back during an outage, when it is most needed.

**Cost.** If the step is skipped, the records still wait until the next upgrade.

**Test.** `test_records_outlast_an_outage_with_tokens_in_doubt_and_a_restart` looks for the warning.
