# A restore took the next period's limit for where a cut had stopped

**Found by** a model, as a lead from reading the code.

**How it showed.** A cut to 1,000 stopped at a hold of 3,000, just before the period ended. Its `period_limit` was read just after, as 1,000. The restore believed that, which makes 2,000 of the commit overage.

**Cause.** Nothing said which period the read was of.

**Fix.** The row's `period_start` is logged with it. Without that, a read counts only if it differs from the limit's size, which a later period's cannot, or the limit is for life.

**Test.** `RestoreChangesTest.aPeriodLimitThatMayBeTheNextPeriodsIsNotBelieved`.
