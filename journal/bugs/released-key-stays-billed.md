# A release answered `released` while a late report stayed billed

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A hold expired, its first report came late and was billed, and the caller released the key. The answer was `released`, so the caller never refunded the work.

**Cause.** A release answered from the hold's own record, and never looked for the records that later reports add.

The other order has the same result. A release of an expired hold stored nothing, so a report that was still on its way was billed after `released` had been answered.

**Fix.** A release reads the additions, as a commit does. If they have billed anything, it answers `conflict`. Otherwise, from format 7, it stores an empty addition that closes the key, and later reports get `conflict`. The hold still reads `expired`, since a record never changes.

**Cost.** The first release of an expired hold writes one more record. A release of any ended hold now takes a place in the log, so it needs a quorum.

**Tests.** Two cases in `ReportTest`, one for each order. The audit requires that a key which answered `released` never shows a bill. With only the first order checked, 13 of 60 seeds failed before the fix: the simulation had made this fault all along, and nothing looked.

My first test of the second order passed too easily, because the sweeper ended the hold before the release came. A release that itself finds the hold expired did not close the key, and now starts over to do so.
