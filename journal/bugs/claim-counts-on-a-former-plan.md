# A claim that met a change of plan counted on the former plan

**Found by** the reference, in seed 7004551.

**How it showed.** Just after an outage, a split workspace's record was counted on a limit that a waiting change had ended ten minutes before, and not on the new plan's limit for its subject.

**Cause.** Home had a claim made again only if the ended limit had a successor of its name, or an open wallet.

**Fix.** From format 9, in a workspace with a plan, any new key's claim that names an ended limit is made again.

**Cost.** One more round trip for such a claim.

**Test.** `ReferenceStoriesTest.aClaimThatMeetsAChangeOfPlanAtHomeCountsOnTheNewLimits`.

Seed 7000274 of the same hunt, without subjects, splits and outages, showed that `credit_expired` took refunded room for spent while another period's hold had only pledged it. From format 9 it does not (`refundedRoomThatAHoldHasPledgedIsNotYetSpent`).
