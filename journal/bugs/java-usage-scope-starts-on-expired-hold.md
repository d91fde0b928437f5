# Java's scopes with usage started on an expired hold

**Found by** a model, the tester "clients".

**How it showed.** While usage could not be read, 35 of 40 scopes began 5.8 s after their reserve, with a time to live of 3 s.

**Cause.** The read of usage could take the whole timeout, and came before the first extension.

**Fix.** Extensions start when the reserve is answered, and the read gets a third of the time to live.

**Cost.** `usage` is null when the read is slower than that.

**Tests.** `ReservationTest.workStartsWithoutUsageThatCannotBeReadInAThirdOfTheTimeToLive`.
