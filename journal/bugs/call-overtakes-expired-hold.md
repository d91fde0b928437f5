# A call overtook holds that had expired before it

Release 0.8.0 [keeps no room for overruns](../no-room-for-overruns.md) in a split workspace, which replaced what follows and its tests.

**Found by** the comparison with the [sequential reference](../reference.md). A stream reported 580 on a hold of 80, and expired in an outage. A charge that came before the sweeper took the room, so the stream's work became overage. A take-back could take its grant likewise.

**Cause.** Only denials waited for overdue holds. That supposes that an expiry can only free room, but a hold that has reported more than it holds takes room.

**Fix.** There are two rules, from cluster format 7.

- In one range, a call waits while such an *overrunning* hold of its workspace is overdue (`HoldTurns.waitsForAHold`). In an unsplit workspace with a wallet, that goes for any overdue hold. Calls whose order changes nothing [now go ahead](calls-wait-behind-expired-overruns.md).
- In a split workspace, each range tells home the sum of its overruns by a census, whenever that sum has about doubled, and with its claims. Home keeps that much back (`DueOrder.keptForOverruns`). A call that needs it is granted only once every earlier hold is known to have ended. A cut or a new plan waits for that too.

**Cost.** Calls get `busy` while a backlog of such holds is ended. While a range is away, the last of a budget is `busy`, up to twice the overruns, and so is a cut. Beside holds from before a grant, so are the grants, and all of a soft limit. Throughput was not measured.

**What failed.** At first home also put off covered ends in a workspace with no wallet. One of them waited for itself, and reads stopped. The reference showed that in one of 40,000 histories.

**What stays open.** A range that is cut off from home still takes reports, and cannot tell them. Home's state is then the same whether or not a report came. So either such reports must fail, or home must refuse everything while any range is away, and both break the promise that ranges decide alone. Answering such a report `unknown` would not help, since its work is done and its resend is billed as the same overage.
For the same reason, soft work and work that fits the size do not wait for another range's expired hold that only frees room. In four of 115,000 histories, that changed the list of grants while other holds were open.
In both traced stories, a grant shows as spent where the reference has it pledged to an open hold, or the reverse. Two more fixes were weighed.

- A reservation could wait for credit that is due, even where the size pays for it. That was tried, and it mended `aHoldBesideCreditThatIsDueLiesInTheNextSpan`. But then a workspace refuses every reservation while a range is away past an expiry, which the manual rules out, so it was taken out.
- The wallet could count the keys from after the expiry in the next span. That needs a tally for each due event, and a hold that is counted after its credit has ended may no longer fit. It was not tried.

Soft work is decided by each range alone, whose state is the same whether another range's hold has expired or was extended. So only a wait for all ranges could mend the other story.

**Test.** `ReferenceStoriesTest.aChargeRightAfterAnOutageWaitsForExpiredHolds` and `aTakeBackRightAfterAnOutageWaitsForExpiredHolds`. For a split workspace, see `DueOrderTest.whileARangeIsAwayOnlyWhatItsStreamsMayNeedIsBusy`. What stays open is expected to fail in `DueOrderTest.noCallOvertakesWorkThatWasReportedOutOfHomesReach`, and in two stories of `ReferenceStoriesTest`.
