# A late verdict was forgotten at once

- **Found by** a model, the tester `leads`.
- **How it showed:** Keys whose claims had waited 26 hours for home were charged again seconds after their first answer.
- **Cause:** The record was stored under the claim's time, which is its `decided_at`.
- **Fix:** A verdict that is copied over 10 s late is stored under the time of the copy, with its age. Having home refuse old claims was rejected: it misses a verdict that was given in time and copied late.
- **Cost:** Entries of version 5 and a new kind of record, which release 0.4.0 cannot read in a backup.
- **Test:** `SlowJudgementTest.aLateVerdictIsRememberedFromItsCopyAndKeepsItsTime`.
