# `check` allowed an amount that fitted at no instant

- **Found by** a model, the tester of the core.
- **How it showed:** One hold was opened before another was released, in different ranges. A `check` that overlapped both saw neither, and was `allowed`.
- **Cause:** It was allowed from a census, whose holders are read at different times. [The mirror fault](check-adds-holds-never-open-together.md) had been fixed for denials only.
- **Fix:** Only the pool allows a `check`. If that is short and usage does not deny, home gathers the budget, as it would for a charge of that size.
- **Cost:** Such a `check` takes a further census or two, and keeps the budget gathered for a second.
- **Test:** `SlowJudgementTest.aCheckDoesNotAllowWhatFittedAtNoInstant`.
