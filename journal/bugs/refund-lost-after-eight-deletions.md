# A refund was lost after eight deletions of its limit

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A monthly limit was deleted and put again, once before a charge of 400 and eight times after it. The refund said `refunded`, but the bill stayed 400.

**Cause.** A limit kept eight pauses, and joined the oldest two beyond that. A key between those two seemed never to have met the limit.

**Fix.** From format 7 a limit keeps 256 pauses. A key that lies in a pause which may be a joined one gets `too_old`, unless only one limit can have stood then (`RefundDoubts`).

**Cost.** Pauses do not say whether they were joined. So once a limit has eight, a key from the first of them may be refused without need.

**Tests.** `ManyChangesTest.aRefundAfterManyDeletionsIsCountedOrRefused`.
