# A restored key was refunded on a limit that it had not met

**Found by** reading the code.

**How it showed.** A key was admitted before its range had heard of a new limit. Its refund after a restore gave room on that limit.

**Cause.** The restore dropped the times at which each holder had lagged behind its home.

**Fix.** It joins them as a merge does, and logged refunds go by them too.

**Cost.** None was found.

**Tests.** `RestoreRefundsTest.aLimitThatAKeysHolderHadNotHeardOfGetsNothing`.
