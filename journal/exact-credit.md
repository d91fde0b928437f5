# Credit moves only between budgets that home knows exactly

## The problem

A stream reserved 10, its period ended, and it committed 25. An unsplit workspace called 15 of credit back. A split one billed them as overage if its limit was soft, or if other ranges had the credit.
It could also deny credit that a soft hold had just freed, because only clocks said whether a census had begun after the request.

Both had one cause. Home could know a hard budget exactly, by gathering it, but a soft one only as of its last census. Four kinds of census had grown around that gap: for cuts, takeovers, returning limits and spare credit.

## The options

They were weighed by reading the code, and only the last was built.

| Option | Why it lost or won |
|---|---|
| Call credit back afterwards, from the next census | The new period can spend it meanwhile, on work that an unsplit workspace denies. A hard limit's shortfall is in the answer by then too. |
| Order a request and a census without clocks, by waiting for two censuses | That mends the denial alone. A count still misses verdicts that are not yet copied, so credit would move on again under an excess. |
| Count a soft claim in home's counters, and not in its holder's | A census reads them at different times. It could see a hold's end without its start, and call a period final too soon. |
| Stop soft work until home has counted | One silent range would stop a limit that promises never to deny. |
| **Gather a soft budget as a hard one is gathered** | Rounds, repeated messages, splits, merges and overdue holds are all handled already. |

## The rule

A holder of a gathered soft budget has nothing to return. It sends what it has counted alone, in the same running total, and from then on it claims. Home adds each claim that it grants.
So home's figure is exact under the same conditions as a hard pool's, and every move of credit, takeover and cut asks for just those. The four censuses and one command are gone.

A period that has lent credit stays gathered. To call credit back, home works out the result twice: as if the current period had spent nothing, and as if it had spent all that home does not have. Only if they differ does it gather that period too.

The price is that a split soft limit runs on claims for at least a second after such a step, and needs home meanwhile. A change of plan away from it is `busy` until it is gathered, as a hard one's is. We have not timed that on a hot workspace.

## What a twin found

`CallBackTest` sends the same 60 random calls to an unsplit workspace, and to one that splits, merges and changes leaders. Several of these faults were in the unsplit one.

| Fault | Fix |
|---|---|
| A hold could not grow into credit that had moved on. A soft one grew, and its work was overage. | Growth calls back too, unless another limit denies it. |
| A soft hold whose credit had expired was billed as overage beside other credit. | Any work on a soft hold calls back. |
| A hold of 0 did not count as open, so its period forgot what it had lent. | The count has the number of holds. |
| Calling back took expiring credit before the period's own rolled-over size. | The size comes first. |
| While a range was silent, credit could skip a whole period or plan, or expire before reaching it. | A move goes through each period in turn, and a limit is not changed while credit is on its way to it. |
| A count that spanned a period's end gathered the wrong budgets until it timed out. | It gathers those of the present. |

We first forgot what a limit had lent when it returned, and the twin showed the overage which that made. It also caught replicas that diverged, because a split gathered a packed period's copy.

Of 1,500 seeds, 1,499 then agreed in every answer and bill. In seed 402 the bills agree, but 120 units are left under another of two grants that never expire. We have not traced that, and it goes away if the grants are read after each call. The [wallet](wallet.md) has since replaced that design, and seeds 0 to 402 agree on it.
The twin lets each move end before the next call. A call that races a move or an expiry can come out as if it had been just before it.

## What the simulation found

`StreamingCustomer` is purely prepaid, so its audit needs no order of events: work may be overage only if no more credit is left than released holds gave back.
In runs of the customers alone, it caught the planted `call-back-takes-only-what-home-has` in 7 of 40 seeds. It caught `soft-hold-ends-unheard` in none of 40, so a unit test stands for that.

Seed 72043023 at `8f85b296` then found one more. A holder that had not heard of a replacement began the old limit's next period, which never got credit. Credit now passes through that period too.

## Two cases that had only been reasoned about

**A cut that overtakes overdue holds.** A workspace's own soft limit was right. A subject's was not: if its range adopted the cut before it had ended the holds, their reported work became overage.
Putting off the adoption could deadlock, since such a hold may wait for a census. A `Peak` now has the time of its cut, and work that ended before it is judged by the old size.

**A refund close to a take-back.** A restore was right in both orders. It names the period if they are 400 ms apart, and gives the true bill at 700 ms.
