# Clients of 0.6.0 dropped a bill after an expired hold was released

**Found by** a model that tested the fixes for 0.7.0 on real processes. No release had the fault.

**How it showed.** The final report got `conflict` with `"hold": "expired"`. All three older clients gave up, and billed 0 of 600.

**Cause.** [Making a release final](released-key-stays-billed.md) added that answer. I chose `expired` because it agreed with a look-up and with the audit, and did not check what callers do with it. They record the work only on `released`.

**Fix.** The conflict says `released`. A look-up still says `expired`.

**Cost.** None.

**Tests.** `ReportTest.aReportAfterTheReleaseOfAnExpiredHoldBillsNothing`. The audit accepts that pair of answers only after a release, and only if the key bills nothing.
