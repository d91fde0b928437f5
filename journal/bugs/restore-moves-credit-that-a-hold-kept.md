# A restore moved credit that a hold had kept

**Found by** a model that tested restores on real processes. It was a known issue.

**How it showed.** The next period's work was paid with credit that had stayed with an open hold. The period was named, but the guess was wrong.

**Cause.** The restore took every logged hold to have ended before its period did.

**Fix.** It also tries holds that last, and prefers the trial that gives the logged shortfalls. See [the replay](../restore-replay.md).

**Cost.** The period is still named, since a hold that is in no log could explain that shortfall too.

**Tests.** `RestoreCreditsTest.creditThatAHoldKeptUntilItsTakeBackLeavesTheNextPeriodUndetermined`.
