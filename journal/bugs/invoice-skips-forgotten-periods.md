# An invoice left out the forgotten periods of a replaced limit

**Found by** a model that tested 0.8.0.

**How it showed.** A daily limit with credit ran for 46 days, and then got a new anchor. An export of all those days ended with 0, and had 4,100 of 4,600 units.

**Cause.** The read inferred that periods had been forgotten from there being more than 42. That held only because a plain limit tidies before it opens a period. A wallet tidies afterwards, which leaves exactly 42.

**Fix.** A limit's first period is stored when it is put. So one that has 41 periods or more, and is older than the first of them, has forgotten some. Storing the end of the last forgotten period would have been more direct, but would not have helped the limits that 0.8.0 has already tidied.

**Cost.** None.

**Tests.** `EndedPeriodsTest.aDeletedLimitWithCreditGivesItsWholeWindowOrRefusesIt`, and `invoice-silently-skips-forgotten-periods-of-a-replaced-limit.py`.
