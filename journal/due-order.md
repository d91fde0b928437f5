# Due events in the order of their instants

**This change is unfinished, and is not in the product.** All of it is in [`due-order.patch`](../experiments/due-order.patch), whose first line names the commit that it applies to.

## The fault

Holds expire, credit ends, periods end and waiting changes come due. After an outage they apply in whatever order their sweepers run, each as of the present. Where a hold and credit wait for each other, a timer decides. So an outage can change a bill or a balance.

| Bug | How it shows | Case in the patch's `DueOrderTest` |
|---|---|---|
| credit-ends-before-earlier-hold | A hold expires before its credit, yet 490 of its work is overage. | `creditPaysForAHoldThatEndsNoLaterThanItDoes` |
| late-move-pays-ended-period | Credit pays 200 for a period that ended before it came free. | `creditThatComesFreeLaterDoesNotPayForAnEndedPeriod` |
| outage-rolls-over-former-plan | A plan of 100 rolls over 5,000. | `aChangeThatWaitedAppliesFromItsInstant` |
| rollover-miscounts-idle-periods | Five idle periods roll over as six. | `idlePeriodsAreCountedByTheCalendar` |
| Simulation seed 72050972 | Credit passes by a limit that is replaced at once. | `creditPassesThroughALimitThatLastsForOneEntry` |
| outage-skips-final-alert | A period that lies within an outage gets no final alert. | None. The fix is not begun. |

## The design

Each event applies as of its own instant, in the order of the instants. At one instant holds end first, then credit, then periods, and then the waiting change. A waiting commit's instant is when it began to wait. An event waits only for earlier ones, so no timer is needed. All changes to apply begin with cluster format 7.

- `DueOrder` reads home's account and says which event is next. It works out no amounts, and restore could call it too.
- Home announces that a workspace keeps order while it has credit or a waiting change. The mark is an entry of `CreditEnds` that never ends, so holders get it with the limit set.
- `CreditCommand` carries a `CreditTime` (tag 55): an instant before the end of every open hold. A census gives that instant in a split workspace.
- `HoldTurns` keeps a hold's end or a refund behind earlier events. In a split workspace, expired holds end by a claim, which home can put off.
- `IdleWalk` counts idle periods by the calendar, up to 2,048 of a gap for each command.
- `Ledger.inOrder` makes the waiting change as of its instant, and a sole holder moves credit in the same step.
- In format 6, `PutOffEnds` replaces the timer. Bills can still be wrong there.

It costs availability. From a waiting change's instant, a holder answers `busy` until it has the change. While a range is away at a due instant, commits of earlier holds may end `unknown`. Holds that expire within 250 ms of each other still end in either order.

Two designs were rejected. Ending holds inside the credit's command could expire a hold whose commit had come in time. One census for each idle period would take too long after a long outage.

## What was measured

`DueOrderTest` compares the bills of a random history with no outage, with one, and with one in a split workspace. Of 600 seeds, 186, 313, 375 and 495 do not come to rest when split, and 293 and 335 give other amounts. None is traced yet. Overdue holds also drain slowly.
