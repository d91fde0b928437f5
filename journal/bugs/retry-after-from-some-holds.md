# `Retry-After` was too long when a range was slow to list its holds

**Found by** `HttpProtocolTest`, on a crowded machine.

**How it showed.** A denial in a split workspace advised 3,599 s where the amount would fit in 1,800 s.

**Cause.** After 400 ms the forecast went on with the holds that it had, and those of the other ranges expired sooner.

**Fix.** A listing that is cut short gives 5 s, as usage that cannot be read does, unless no hold matters.

**Not taken.** The same beyond the 1,000 holds that are listed: every denial of a busy workspace would advise 5 s. The manual calls that figure an estimate.

**Test.** `DenialWaitsTest.theHoldsOfOnlySomeRangesGiveAShortWait`.
