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

## Home's debt lags

Home of a split workspace hears of the work only from a census. A read needs no more than that census's sum. Three things change the limit by the work, and each needed care.

- **A cut** must stop at `used`. Taking what is free at once would have turned acknowledged usage into overage. A census before the cut would have been needed in four callers: a PUT, a change of plan, an apply and a pending change. So the cut waits, and the census that settles the new version logs the debt first.
- **A takeover** by a new anchor or a hard successor needs the old limit's last figures, and holders add to those until they hear of the change. Home notes the takeover, sets a hard successor's budget aside, and finishes it from the first census that every holder answers under the new version. Without the setting aside, one silent holder would let a downgraded customer spend a whole second allowance.
- **Credit** ends by a command that brings a census with it, so that cut is made at once. Work waits from a credit's expiry until that census, or it would spend expired credit. Holds do not tell home when they end, so an ended period whose holds need credit is counted again every second.

I first made a takeover from a soft limit wait until its budget was known to be gathered, as for a hard one. The change then answered `busy` for no reason, since that budget never leaves home.

## Left out

A soft sliding or concurrent limit is `invalid`. It would limit nothing and bill nothing.
