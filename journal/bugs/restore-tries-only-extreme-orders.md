# A restore tried only the extreme orders of holds

**Found by** reading the design. Busy customers in `RestoredCustomersTest` then showed it in 6 of 800 workspaces, and a tester's case with a backup of 0.6.0 had the same cause.

**How it showed.** A balance, a limit or the overage differed from the old cluster's, and nothing was named.

**Cause.** No line says when a hold ended or what a committed one held. Every guess treated all holds alike, but credit makes a bill depend on each hold alone. An extreme that contradicted a reading was also dropped, though a milder guess would have fitted.

**Fix.** `MixedGuesses` takes up to 96 more steps, each with an end and a size for every hold, and stays near those that fit the logs. Another guess keeps a hold that only a reading shows. If no guess fits and there is credit, all periods since the backup are named.

**Two later fixes.** Work that may be overage waited for the next event, even past an older period's overrun that shared its size (seed 4135). And a cut that opened a wallet seemed to show an unlogged hold (seed 4168).

**What ended it.** This was a sample of the orders, and a workspace with thousands of logged calls got few steps or none. In 0.8.0 the search went, and a restore is [exact or names the workspace](../exact-or-named.md).

**Cost.** With 256 steps, `RestoreDifferentialTest` took 251 s, where another run before it took 116 s, both on a crowded machine. Hence the lower bound on steps.

**Tests.** `RestoredCustomersTest` on seed 100000, and `RestorePlansTest.aBalanceThatDependsOnAHoldsSizeAndEndIsRightOrNamed`. The case `restore-tries-few-orders-of-many-calls.py` now passes.
