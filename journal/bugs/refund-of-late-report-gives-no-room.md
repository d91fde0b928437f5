# The refund of a late report gave no room back

**Found by** a model that tested real nodes. The report and its refund lay in one period, and the hold in the one before.

**Cause.** A refund counted all of a key's work at its hold's time.

**Fix.** See [the shared story](refund-of-late-report-misses-its-limit.md).

**Test.** `WalletStoriesTest.lateReportsAreRefundedInTheirOwnPeriodAndTheNewestFirst`.
