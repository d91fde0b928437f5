# Credit that outlasts its period

## The problem

A grant ended with its period, so a gateway kept prepaid balances in a second limit or its own database. In a trial that burnt 900 paid units which the plan should have covered.
A top-up that was charged back could not be taken back at all.

## Where a balance lives

| Option | Why it lost or won |
|---|---|
| A second budget that a charge falls back to | Every holder, claim and hold would need two sources for one limit. A plain charge would pay for that, and "the size first" has no meaning while holders spend their own shares. |
| A balance beside the account, lent to each period | It needs its own item in images and restores, and two places can then disagree. |
| **Shares inside each period's pool** | The cap is simply larger, so holders, claims and plain charges know nothing of credit. What was spent is never stored: it is the usage beyond the rest of the limit, dealt out by expiry. |

These were weighed by reading the code, and only the last was built.

## Moving it

Home can move only what no holder has free. So the old budget is gathered first, and the command carries the same grounds as a denial does. Apply checks them, and then cuts the old pool and raises the new one in one step.
There is no state in between for a backup or a new leader to meet. The old budget stays gathered while it has credit, so each hold's end reaches home and makes the account due again.
I first meant to store a flag for that. Storing the round instead means that any scattering, split or restore just makes home look again.

Moving must deny nothing, and there are two ways to deny. Home's own judgement waits while an older pool may have credit to spare.
A holder denies alone by the usage proof, so the proof counts all the credit that older pools still have.

## What is approximate

Home knows `used + held` of a gathered budget exactly, but `used` alone only from a census. A hold that opens between that census and a take-back counts as spent, so the answer can be too low by that hold, and its release leaves that much spendable in the period.

## Not built

`rollover` is not built. It needs a field in every form of a limit's definition, and home must count the periods that nobody opened. Its credit could be one more entry of `Credits`, added when a period first hands on.
