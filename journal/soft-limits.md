# Soft limits

## The problem

Plans that bill overage need a limit that never denies. `record` already made overage, but only home may do that, so it gathers the budget and every request becomes a claim.
For a soft limit, being over is the normal state for weeks, so the largest customers would have run at the speed of claims.

## Where the work is counted

| Option | Verdict |
|---|---|
| A hard limit whose denials become overage | Rejected for the reason above. A holder that is cut off from home could not admit either. |
| Holders count `used` with no budget, and a read divides the sum by the limit | Reads are simple. But cuts, credit and restores all work from what is free at home, and each would have needed a second form. |
| Holders count all work as overage. The budget stays at home, and repays that debt. | Chosen. `used` is what is repaid, a raise turns overage into usage, and a cut takes only what is free. Those rules existed, and so did the sum that shows that no budget is made or lost. |

The budget is always gathered, as a sliding limit's is, but a request needs none of it and so never claims. `SoftLimitTest` has holders decide with every message lost.

The next two sections describe censuses that [gathering a soft budget](exact-credit.md) has since replaced.

## Home's debt lags

Home of a split workspace hears of the work only from a census. A read needs no more than that census's sum. Three things change the limit by the work, and each needed care.

- **A cut** must stop at `used`. Taking what is free at once would have turned acknowledged usage into overage. A census before the cut would have been needed in four callers: a PUT, a change of plan, an apply and a pending change. So the cut waits, and the census that settles the new version logs the debt first.
- **A takeover** by a new anchor or a hard successor needs the old limit's last figures, and holders add to those until they hear of the change. Home notes the takeover, sets a hard successor's budget aside, and finishes it from the first census that every holder answers under the new version. Without the setting aside, one silent holder would let a downgraded customer spend a whole second allowance.
- **Credit** ends by a command that brings a census with it, so that cut is made at once. Work waits from a credit's expiry until that census, or it would spend expired credit. Holds do not tell home when they end, so an ended period whose holds need credit is counted again every second.

I first made a takeover from a soft limit wait until its budget was known to be gathered, as for a hard one. The change then answered `busy` for no reason, since that budget never leaves home.

## Two more things that home did not know

A testing model sent the same calls to a split and an unsplit workspace, and found two wrong answers. `ReplacedSoftLimitTest` now does that with random calls. 20 of its 30 seeds failed before these fixes, and none of 600 did after them.

**A soft limit that returned took over its own usage.** With a size of 1,000 and 400 held, a change to a hard plan and back left a limit of 600. The rule leaves out what the returning period has itself, and home took that from its debt, which has no holds.

| Option | Verdict |
|---|---|
| Remember what was counted when it was replaced | Holds that were released since would still count, unlike in an unsplit workspace. |
| Count after the change, as for a takeover from a soft limit | New work would count as old, so too little would be taken over. |
| Count before the change | Chosen. The limit is deleted, so nothing new is admitted meanwhile. The command carries the sum and the limit's version. The price is that the change is `busy` while a range is silent. |

A hard limit that returns is now gathered first, for the same reason.

**Credit that holds had given back was denied** until the next count, up to a second later. Making those holds end by a claim would have tied them to home.
Instead, while an old soft budget keeps credit for holds, a denial by the pool needs a census that began after the request did. A census that finds credit to spare logs that before it answers anyone, and reads and denials then wait for the move.
"After" is judged by the nodes' agreed time, so a release that precedes the request by less than their skew can still be missed.

Reading this code showed a third fault. Credit was thought spare whenever the old period had room, but a plain grant that came after credit was spent leaves room too. An unsplit workspace then tried to move that credit without end.

I also guessed that a holder could admit work in a period which home had not stored, so that nothing would be taken over. A test showed that the holder answers `busy` there.

## Left out

A soft sliding or concurrent limit is `invalid`. It would limit nothing and bill nothing.
