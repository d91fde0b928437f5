# The former plan rolled over after an outage

**Found by** a model that tested 0.6.0. A plan of 100 rolled over 5,000.

**Cause.** All credit was settled up to the present, and only then was the waiting change made.

**Fix.** Credit is settled only up to the change, which applies as of its own instant. The cost is that no holder admits new work from that instant until it has the change. See [the shared story](credit-ends-before-earlier-hold.md).

**Test.** `DueOrderTest.aChangeThatWaitedAppliesFromItsInstant`.
