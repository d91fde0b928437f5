# A replaced limit was counted for ever

- **Found by** a model, the tester `leads`.
- **How it showed:** After a change of plan, an idle split workspace made over 1,200 log writes a second.
- **Cause:** A budget waited to become exact, but no census named it any more.
- **Fix:** Every census names the budgets that are waited for, and the wait ends once they are gathered.
- **Cost:** None.
- **Test:** `SlowJudgementTest.censusesEndAfterAnAwaitedLimitIsDeleted`.
