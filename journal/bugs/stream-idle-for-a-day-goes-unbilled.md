# A scope's work after an idle day went unbilled

**Found by** a model, a tester of 0.6.0.

**How it showed.** A scope counted 100, was billed after its idle minute, and counted 50 more 30 hours later. Its final report got `too_old`.

**Cause.** All later work was a higher total on the hold's key, which the cluster had forgotten.

**Fix.** Once a scope has not seen its hold open for 23 hours, it records further work under new keys, every 0.9 s and each with its own time. That also covers a machine that was suspended for a day.
It leaves the old key only if every total that it sent there was answered or logged. Otherwise it first makes a final report there. So the clock chooses a key, and never an amount.

A first version made Python and TypeScript log the hold as released, as they did before any record. A restore from that log would have lost the earlier work.

**Not taken.** Recording the excess after a `too_old`. One lost answer before it would put the excess in doubt, and a kill would lose all the work since the pause.

**Cost.** Such a scope makes a key, and keeps a log line, for each 0.9 s of work.

**Test.** The four rows about a day or a night in `clients/conformance/scopes.csv`, which all three clients run.
