# A period that ended on 0.6.0 with a full balance rolls nothing more over

**Found by** a model that tested the fix of [a capped size](capped-size-never-rolls-again.md) on real processes. It is open.

**How it showed.** Two holds outlasted a period on 0.6.0, whose end filled the rollover balance. After the upgrade one overran and the other was released. The balance was 400, where 0.7.0 alone gives 900.

**Cause.** Once a period has met a full balance, format 6 stores `Rollover.NONE` for it. The conversion takes that as it is.

**Why it is open.** A period that had no rollover at its end is stored the same way, and the bound of that time is gone. Taking the limit's present bound would give credit to a customer whose rollover was turned on or raised since. This comes from reading the code, and no fix was built.
It can only happen to holds that are open across both a period's end and the upgrade.

**Case.** `testing/known-issues/cases/period-ended-on-old-release-rolls-no-more.py`.
