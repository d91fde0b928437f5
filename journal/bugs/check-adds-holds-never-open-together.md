# `check` added up holds that were never open together

- **Found by** a model, the tester `ledger`.
- **How it showed:** Just after a split, `check` denied an amount that fitted at every instant.
- **Cause:** It denied from a census, whose holders are read at different times.
- **Fix:** A census denies only by usage. Where holds would decide, home gathers the budget and asks the pool.
- **Cost:** Such a check takes further censuses, and gathers the budget as a charge of that size would.
- **Test:** `SlowJudgementTest.aCheckDoesNotAddHoldsThatWereNeverOpenTogether`.
