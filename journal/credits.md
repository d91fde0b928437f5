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

## Ending it at an instant

At first an expiry was a cut like any other: home noticed the time, gathered the budget, and took what was left. Holders spent their allotments meanwhile.
A model that tested it on real nodes saw charges allowed for about a second after `expires_at`, and for as long as home was cut off.

| Option | Why it lost or won |
|---|---|
| Gather some seconds ahead | A holder that is cut off never hears of it, and a grant may expire sooner than that. |
| Never give credit to holders | A prepaid customer's whole traffic would be claims on one range. |
| Allotments that each carry an expiry | Transfers are running totals, so there would be one for each expiry and holder. |
| **The limit set carries each limit's next expiry** | A holder gets budget only with a limit set at least as new, and a split copies both. From that instant it spends nothing of its own. A plain charge pays one comparison. |

Home admits only what fits without any grant until it has counted, and denies nothing. So a silent holder now blocks the other credit too, where it used to let expired credit be spent.
Admitting against the later credit would be wrong: usage is dealt out by expiry, so it would be booked to the credit that had ended.

A claim that is dated before the expiry can reach home after it. It is sent back, since its denial would carry a `decided_at` at which it fitted.

The fast path for plain charges, written at the same time, asked whether the account had credit. Only home's has, so holders spent on, and replicas with and without the cached row diverged.
The simulation's new `TrialCustomer` found that within minutes, in about 5% of all seeds.

## Counting what was spent

Home knows `used + held` of a gathered budget exactly, but `used` alone only from a census. The first rule took all that was admitted since the census as used.
So a hold that raced a take-back counted as spent. Worse, a charge in the place of a hold that was released after the census counted as unspent, and was given back.

Checking at apply that nothing had been admitted would starve under load. A take-back is now an expiry: one command ends the spending, and a census after it gives the amount.
A holder answers that census only once it has copied the verdicts from before the end. The price is that a take-back which times out is `unknown` and not `busy`; home finishes it unasked.

## Credit beside a new anchor

A replaced limit kept only the sum of the credit that it had spent, so a refund had nowhere to return it. It now keeps the entries until its period is over.

The new limit also took over usage that credit had paid for. With a size of 100, 500 of credit and 400 used, a new anchor and then a size of 1,000 left 800 of room, and 1,100 without the anchor. Only what the size paid is taken over now.

## A new grant paid for earlier work

Dealing all usage out by expiry let a later grant with an earlier expiry pay for work from before it. A testing model spent 1,000 of paid credit, granted a promotion of 500, let it expire unused, and could spend 500 more.

Before a grant, the pool now books what each key has paid, and usage spends that first. Moving it into `spent` would have been shorter, but then no refund or larger plan could give that credit back.
A split workspace needs a census for it, so a second grant there is `busy` while a range is silent. Only a period's first 1,000 keys are booked.

## A refund after the credit has ended

With a size of 300, a testing model charged 800, took the credit back and refunded the charge. It could then spend 800, against 300 in the other order.
We kept that: a refund raises its period's limit by its amount, and no record says which grant paid for a key. But checking that the room ends with its period showed two faults.

The unspent size counted both the refund and the ended credit, so a refund of only the credit's 500 rolled 300 over. It now counts the greater of the two.
Leaving ended credit out would take its work off a size that is raised later. The greater of the two still rolls too little over if a refund, the credit's end and a raise come in that order in one period. To be exact there, the pool would have to store that order.

A restore counted all of a period's refunds from its start, so it took back credit that had been spent at the time. It now goes by each refund's time, and names the period if the logs leave the order open.

## Work beyond a hold

An ended period keeps only what its holds have. So a stream that had reserved 100 and committed 300 after the period's end was billed 200 of overage, while 900 had moved on unspent.

Keeping all credit until the last hold ends would deny work in the new period. Instead the old period notes what it has lent, and home calls back what the excess lacks before judging it.
At first home called back only what it had free, and a split soft limit's holds ended without it. [One rule](exact-credit.md) has since closed both gaps.
