# Two failed extensions let a live hold expire

**Found by** a model, a tester of 0.6.0.

**How it showed.** Holds of 18 s met an outage from their 5th second to their 14th. Python lost 18 of 20 and TypeScript all 20.

**Cause.** All three clients set the next extension a third of the time to live ahead, whether or not the last was decided.

**Fix.** Only a decided answer moves that time, so a failed extension is repeated at the next look, within 0.9 s.

**Cost.** More extensions are tried during an outage.

**Test.** `a failed extension` in `clients/conformance/scopes.csv`, which all three clients run.
