# After `vouch --alone`, the last node had no time

**Found by** a model that adapted the fault script `both-go-on-alone`.

**How it showed.** The vouch was accepted for the directory and three ranges. Their calls then got `busy` for as long as no other node could be heard.

**Cause.** A node went by its own clock only if it had fewer than two witnesses, and the lost nodes still counted as such. Otherwise it needed most of its peers, or most of one range on at least two nodes. An only voter had neither.
By reading, 0.6.0 has the same condition and no rule for a range's majority, so this was no regression.

**Fix.** An only voter counts as most of its range while it hears no other clock. So the [limits on such a time](largest-zone-takes-the-time-along.md) hold for it too: it waits 15 s after a start or a pause, stays near the latest stamp, and drops no record.
As soon as it hears another node, the usual rules decide, and one objection takes its time away.

**Not taken.** Treating it as a cluster of one would let it forget keys by a clock that nobody has checked, and ignore a peer that returns.

**Cost.** An only voter that is cut off stamps by its own clock. The promises already demand that most of a range's clocks are right.

**Tests.** `VouchingTest.theLastNodeHasATimeForTheRangeThatGoesOnAloneButDropsNoRecords` and `anOnlyVoterGivesUpItsTimeOnceAnotherClockObjects`.
On real processes, `both-go-on-alone` got `busy` for all 6 workspaces of those ranges before the fix, and `allowed` for all 4 after it. It now demands that one side decides.
