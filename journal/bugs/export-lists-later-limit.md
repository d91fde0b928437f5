# `export --at` listed limits that were made later

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** An export of a day 70 days ago had a row for a sliding limit that had just been made.

**Cause.** A read leaves out periods that ended before the limit was put. A sliding, concurrent or lifetime limit has one period with no bounds, so it was listed for every instant.

**Fix.** Such a limit has no row for an instant before it was first put.

**Cost.** None.

**Tests.** `BillingTest.aLimitWithOnePeriodHasNoRowFromBeforeItWasPut`.
