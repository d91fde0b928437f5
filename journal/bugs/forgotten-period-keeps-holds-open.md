# Holds of a forgotten period could not end

- **Found by** a model, the tester `t-core`.
- **How it showed:** After an outage across a minute's 25th hour, a split workspace answered no read or grant.
- **Cause:** Home had dropped the period, and answered `AGAIN` to each expiry in it.
- **Fix:** The end of a hold skips the limits whose period home has forgotten.
- **Cost:** Entries of version 5.
- **Test:** `SlowJudgementTest.aHoldEndsInAPeriodThatHomeHasForgotten`.
