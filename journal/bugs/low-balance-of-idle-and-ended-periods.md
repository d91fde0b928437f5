# `low_balance` was missing for idle periods of an outage, and came for a hold that ended after its period

**Found by** a model that compared the manual with the promises.

**How it showed.** A period that began and ended in an outage sent no `low_balance`, though its balance was low. A split workspace sent one after a period's end if a hold of that period was committed just then, though open holds count as unspent.

**Cause.** The first was left out on purpose where a wallet's step met the period, and nothing looked at the others. The second came from judging the period by a census that is taken after its end.

**Fix.** Each such period is told. A holder counts the work of holds that end after their period, and home leaves that sum out.

**Cost.** An outage can end with a `low_balance` for each of up to 40 periods, and a receiver that tops up for each would pay as often. It would also have got them all if it had been down itself. A split workspace's counter takes a few more bytes for such work.

**What stays.** An idle period can be low only if the limit's size is under `alert_below`. It is still not told if a waiting change applies before the period is watched, or if a wallet with rollover or ended credit passes over it. That was 3 of 1,200 random histories.
Judging such a period by its size alone sent false alerts beside rollover, which is worse. Carrying the old amount past a waiting change still missed the change's own period, and was dropped.

**Tests.** Two cases of `AlertsFromStateTest`. The reference of `AlertsAgainstReferenceTest` now demands every period's alert, and two of its stories are expected to fail.
