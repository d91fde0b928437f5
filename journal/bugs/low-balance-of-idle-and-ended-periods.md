# `low_balance` was missing for idle periods of an outage, and came for a hold that ended after its period

**Found by** a model that compared the manual with the promises.

**How it showed.** A period that began and ended in an outage sent no `low_balance`, though its balance was low. A split workspace sent one after a period's end if a hold of that period was committed just then, though open holds count as unspent.

**Cause.** The first was left out on purpose where a wallet's step met the period, and nothing looked at the others. The second came from judging the period by a census that is taken after its end.

**Fix.** Each such period is told. A holder counts the work of holds that end after their period, and home leaves that sum out.

**Cost.** An outage can end with a `low_balance` for each of up to 40 periods, and a receiver that tops up for each would pay as often. It would also have got them all if it had been down itself. A split workspace's counter takes a few more bytes for such work.

**Beside a change or a wallet.** That first fix missed a period if a change applied before the period was watched, or if a wallet passed over it or came to rest in it. Judging such a period by its size alone sent false alerts beside rollover.
Now the leader opens an outage's periods ahead of any change, and apply watches them before it makes the change (`WatchChain.watchMissedPeriods`). Those after a waiting change get its terms once it is made. The wallet of a limit with `alert_below` does not rest until it has reached the present.

**After a deletion.** A split workspace also sent a false alert for a hold that was committed just after its limit was deleted. Holders now note that work as late too. If the limit is put again in the same period, home notes that this sum is now spent.

**Tests.** Two cases of `AlertsFromStateTest`, and four stories of `AlertsAgainstReferenceTest`. Its random histories also run with an `alert_below` eight times as high, where most idle periods are low.
