# Rollover

## The problem

A plan's unspent size must become credit. Three things make that harder than moving a grant: periods that nobody uses are never stored, an ended period's holds may give size back later, and a late commit may spend an ended period's room.

## Periods that nobody opened

| Option | Why it lost or won |
|---|---|
| Open every period in turn | Three days of outage are 4,320 periods of a limit per minute, and each needs a census in a split workspace. |
| The leader counts them with its calendar | The command would name gaps that a read can fill before it is applied. |
| **Apply divides the gap by the mean period** | No boundary strays half a period from the mean, so rounding is exact, and apply still needs no zone rules. A day that a zone skips is the one exception. |

Each pool says whether it, and the gap after it, has yet to roll over (`Rollover`). A period that a read opens in a gap takes that from the one before it, so the gap counts once either way.
The pool also has the balance to stop at. So a period rolls over by its own terms, even if another plan begins at its end.

## No unit twice

What rolls over comes off the old period's size, so that period's `limit` falls. Keeping it would look better on an invoice, but a commit beyond its hold could then spend units that had moved on.

What a hold gives back follows later, and must not pass the balance. I first meant to store how much each period had handed on. The current period's share is that figure already, since spending never lowers a share.

## What nearly went wrong

Every pool with credit used to be gathered for each settlement, and every one but the current handed on. With rollover, the period that is funded ahead is such a pool too, and would have given its size back to the present one.
Now only the pools whose credit ends or moves are counted, which also spares a busy workspace the gathering of its new budget.

## How it is checked

Apply and the restore share `Handover`. `RolloverTest` has each case above, for hard and soft limits, split and whole. `RestoreCreditsTest` restores random histories and compares them with their source.
The simulation's `SavingCustomer` and the `customers` event of `bench` each work out the limit from the answers alone.
