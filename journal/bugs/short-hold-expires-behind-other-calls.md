# A short hold expired behind other calls

**Found by** a model that tested [an earlier fix](silent-node-lets-short-hold-expire.md) on real processes.

**How it showed.** The follower in use froze while a Python or TypeScript client made 50 other calls a second. A live hold with a time to live of 2 s expired, and a hard limit of 1,000 got 800 of overage.

**Cause.** The other calls took the workspace's four batches. Extensions waited behind them and were dropped unsent, so they never showed that the node was silent.
All three clients had a second gap of this kind. They stopped extending when the work ended, so the hold could expire while its final report waited.

**Fix.** An overdue extension [goes to another node too](frozen-follower-stops-reports.md). A scope goes on extending until its final report is answered or first times out.

**Cost.** A hold whose final report is slow may get a few more extensions.

**Tests.** `an extension beside a silent node` and `an extension beside an unanswered bill` in `clients/conformance/scopes.csv`, which all three clients run.
