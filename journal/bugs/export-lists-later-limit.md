# `export --at` listed limits that were made later

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** An export of a day 70 days ago had a row for a sliding limit that had just been made.

**Cause.** A read leaves out periods that ended before the limit was put. A sliding, concurrent or lifetime limit has one period with no bounds, so it was listed for every instant.

**Fix.** Such a limit has no empty row for an instant before it was first put. The first fix dropped rows with usage too, which would have hidden a lifetime limit from a program that reads at the start of a month. It also failed 10 of 15 simulated runs, since the audit required the row. The audit now lets it be missing only if the limit may not have been put by that instant.

**Cost.** None.

**Tests.** `BillingTest.aLimitWithOnePeriodHasNoEmptyRowFromBeforeItWasPut`.
