# Credit ended before a hold that had expired earlier

**Found by** a model that tested 0.6.0 on real processes. A stream reserved 10 of 1,000 credit, reported 500 and died. The node was down while the hold and then the credit expired. A split workspace billed 490 as overage.

**Cause.** Due events applied in whatever order their sweepers ran, and each as of the present. The hold and the credit waited for each other, and a timer ended that wait in favour of the credit.

**Fix.** From cluster format 7, `DueOrder` says which event is next. Credit is settled as of an instant before the earliest end of any open hold. A hold's end is judged as of its own instant, once the events before it have applied (`HoldTurns`). The timer is gone.
In format 6, apply cannot change, so that bill is still wrong there. The leader lets credit go first once home has put off each holder's oldest overdue hold (`PutOffEnds`).

**Rejected.** Ending holds inside the credit's command could expire a hold whose commit had come in time. One census for each idle period would take too long after a long outage.

**Cost.** This concerns only split workspaces with credit or a waiting change. Their expired holds end through home. While a range is away at a due instant, commits of earlier holds may end `unknown`. The cost in time is not measured.

**Limits.** Holds that expire within 250 ms of each other still end in either order.

**Tests.** `DueOrderTest.creditPaysForAHoldThatEndsNoLaterThanItDoes`, `DueOrderTest.anOutageChangesNoBillAndNoBalance`, and the simulation's `SleepingCustomer`.
