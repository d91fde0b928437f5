# Calls on one key held up its commit

- **Found by** a model, the tester `t-core`.
- **How it showed:** 150 workers resent `reserve` of a held key, and the owner's commit ended `expired`.
- **Cause:** Each look at an open hold took the key for one round trip of the log, in series, and the commit queued behind them.
- **Fix:** A look at an open hold is a plain read, which takes no key. Waiting commits go first and have their own bound. A commit that starts before the expiry stays in time while it waits for its entry.
- **Cost:** None known.
- **Test:** `SlowJudgementTest.callsThatLookAtAHoldDoNotHoldUpItsCommit`.
