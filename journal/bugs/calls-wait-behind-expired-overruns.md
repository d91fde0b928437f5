# Calls waited too long behind holds that had expired

**Found by** a model that tested the new [order of holds](../due-order.md) on real processes. Both stalls were caused by [the fix of a wrong bill](call-overtakes-expired-hold.md). Its third find has [a page of its own](due-change-waits-for-later-holds.md).

| How it showed | Cause |
|---|---|
| While another range was away, one stream that had overrun by 1 made home refuse all charges, on other meters too. | A range let nothing pass an overdue overrun of its own, whatever the meter and the room. |
| After a freeze of 31 s, 20,000 overrun streams held up a workspace with ample room for 18 and 35 s. It took 0.7 s on 0.6.0. | Every call waited for those ends, and home took only 250 ms of them for each census. |

**Fix.** In a split workspace, a range's own overruns now count like those of any other range.

- A call on another meter goes ahead. A call on the same meter becomes a claim, which home judges by the room that it keeps for overruns (`HoldTurns.passesAnOverrun`).
- Each batch of claims tells home its holder's overruns (`KnownOverruns`), so that room is kept before the claim is judged.
- Ends keep no order while one source pays for them and for all overruns (`DueOrder.hasOnePayerFor`). That source is the size, or else the next grant if holds have pledged no other.

**A wrong bill that this also fixed.** Only a complete census used to tell home of an overrun. While a third range was away, a charge elsewhere took the room of an expired stream whose own range was well. The new test showed that on the old code.
Telling home only with claims was too late: a model showed on real nodes that charges still overtook such a stream after a freeze of 3 s. A holder now also sends an empty batch as soon as its overruns have doubled (`DueOrderTest.homeHearsOfAnOverrunWhileAThirdRangeIsAway`).

**Rejected.** A range could decide alone while its share covers both the call and its overruns. But it cannot see which grant would pay for which.

**What still waits.** Home keeps no room in a sliding window or a subject's limit, so a range's calls on those wait for its own overdue overruns on that meter, or of that subject. Ends on a soft limit, beside a debt, or across two grants still go in order, at the old pace. Keeping room in a window was rejected, since streams' totals can pass a rate's size and would then stop every range. `DueOrderTest` has a case that is expected to fail for a window, and one for a soft limit.

**A stall that this caused.** The log has only the sum of the overruns, so a new leader of home adds what it hears to a sum that may have it already. While a range is away no census puts that right, and after two moves of the leader a stream of 3,000 kept all of 10,000 back. Taking the greater of the two was rejected, since a new overrun could then hide behind the absent range's and become overage. The log needs each holder's part. The case `kept-room-grows-with-each-leader` is expected to fail.

**Measured,** in one run each on a crowded machine. Charges were allowed on both meters while the range was away. Behind the 20,000 streams, charges took 2.4 s and a read 5.9 s. Of 12,000 histories, the same one differed from the reference before and after.

**Test.** In `DueOrderTest`: `aStreamThatCannotEndStopsOnlyTheCallsThatNeedItsRoom`, `noCallTakesTheRoomOfAStreamThatNoCensusHasCounted` and `streamsThatOneSourcePaysForEndTogether`. On real processes, see `one-stream-stops-range-while-another-is-away` and `overran-streams-stop-split-workspace` in `testing/fixed-faults`.
