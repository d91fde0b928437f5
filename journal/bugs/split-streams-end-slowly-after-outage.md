# 20,000 expired streams held up a split workspace

**Found by** a model that tested real nodes. Reads ended `unknown` for 22 s.

**Cause.** While any closed span had a hold, home took only 250 ms of expiries for each round of messages.

**Fix.** A hold that covers its work waits only if two closed spans have holds, if there is a debt, or if it reaches into what is [kept for overruns](call-overtakes-expired-hold.md). An [earlier try](../due-order.md) lacked the last condition, and changed a bill. Ends whose order does matter went on at the old pace, until home [merged them](../stalls.md#overdue-ends-are-merged-in-one-round).

**Test.** `DueOrderTest.coveredStreamsEndTogetherBesideAHoldOfAnEarlierSpan`.
