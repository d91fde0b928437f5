# Reports hid the wait for a concurrent limit

**Found by** a model's history check of 0.9.0, before its release.

**How it showed.** Two streams filled a concurrent limit and had reported. A third was denied with no `retry_after_ms`, although both holds would expire in 20 s.

**Cause.** The forecast takes what a hold has reported for room that its expiry keeps. A concurrent limit keeps none, and a row of usage does not say that it is one.

**Fix.** The range lists a hold's report as 0 on the meter of a concurrent limit.

**Cost.** If that meter has another limit too, the wait for that one can be too short, as in 0.8.0.

**Tests.** `ReportTest.aListedHoldKeepsNoRoomThatItHasReportedOnAConcurrentLimit`, and the script of this name.
