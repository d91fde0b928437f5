# Due events in the order of their instants

This change was first kept as a patch, which is what "the patch" means below. It is now in the product. [Wallets](wallet.md) have since replaced its moves of credit, and with them `CreditTime`, `IdleWalk` and the failing seeds.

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

## What was tried

`DueOrderTest` compares the bills of a random history with no outage, with one, and with one in a split workspace. The first version failed 6 of 600 seeds. They were traced by printing each of `account.credits().all()` at every credit command, claim and end of a hold. All three changes below are in the patch.

| Version | Seeds run | Stall | Other amounts |
|---|---|---|---|
| The first | 600 | 186, 313, 375, 495 | 293, 335 |
| 1. An end does not wait for spare credit in its own budget. | 2,000 | 313, 1832, 1902 | 223, 293, 521, 1118, 1287, 1615, 1938 |
| 2. Once credit has moved, ends keep their order within a budget too. | 2,000 | None | 223, 1287, 1938 |
| 3. An end that needs no more than it holds also waits for freed credit. | 2,000 | None | 223, 521, 1938 |

The stalls were a loop. A later hold called credit back, and was then put off because an earlier one was still open. The fetched credit looked spare, so the earlier hold waited for it to move on, and the later one fetched it again. In 335 it was the history with no outage that lost 100, on one such round trip. In 293 a budget had called back all that it lent, so it no longer counted as a rival and a later hold overtook. In 1287 a hold's size rolled over before a replaced limit's balance had arrived, which gave 930 where 700 is the most.

A model that tested the first version on real processes found four more faults. The times are single runs on a crowded machine.

| Script | First version | The patch |
|---|---|---|
| `holds-drain-slowly-after-outage` | Answers took 26.7 s behind 1,500 holds, since a sweep ended only 250 ms of expiries. | 0.3 s. `HoldSweeper` logs the ends in a row, and apply checks each turn. |
| `first-outage-after-upgrade-keeps-no-order` | State from 0.6.0 got wrong bills, since holds ended before the order was announced. | Right. Home's sweeper waits for the announcement. |
| `split-streams-end-slowly-after-outage` | Reads ended `unknown` for 21 s behind 20,000 holds. 0.6.0 answers at once. | **Still fails**, with 22 s. |
| `outage-reorders-users-holds-and-downgrade` | 33 of 60 subjects of a split workspace got wrong amounts. | **Still fails**, with 33. |

## What was measured

- The scripts of the first four bugs pass on real processes. They are in `testing/known-issues/cases/`.
- Of 1,505 tests of the ledger and range modules, 4 were skipped and 2 failed: seeds 223 and 1938. Seed 521 was added to the default seeds afterwards, and fails too.
- 40 seeds of the simulation pass. Seeds 72050972 and 73004658 were not rerun.
- The cost in throughput is not measured, and lint has not run. No bill in format 6 was compared with 0.6.0's, and the named cases were never seen to fail without the change.

```sh
mvn -B -q -pl core/range -am test -Dtest=DueOrderTest -Dseeds=2000 -Dsurefire.failIfNoSpecifiedTests=false
```

## Why seeds still fail

A move of credit can lose some of it. `Handover.of` caps the rollover balance even for what was already part of that balance. So the number of moves decides an amount, and the histories make different numbers of moves.

- **223, split, has 30 more overage.** A hold on two limits calls back 440 on one, and its claim is put off. A credit command returns the 440 and loses 30 to the cap before the claim is tried again.
- **521 has 110 more balance, and 1938 has 70 less overage, both unsplit.** One hold frees rolled-over credit, and a later hold of the same budget needs more. With no outage, the credit moves on between them and is lost to the cap. After an outage, change 1 lets the later hold spend it at once.

## What came after

- [Wallets](wallet.md) replaced the moves of credit, which removed the cause of those three seeds.
- [Subjects' holds](bugs/outage-reorders-users-holds-and-downgrade.md) now keep their order around a waiting change, and [every period gets its final alert](bugs/outage-skips-final-alert.md).
- [No holder ends a hold](bugs/holder-ends-hold-before-older-change.md) ahead of a change that has waited since format 6, and [no work is refused](bugs/no-limit-beside-due-plan.md) for want of a limit that is due.

With these, 2,000 seeds of `DueOrderTest` pass.

## The slow drain

`split-streams-end-slowly-after-outage` took 19 s with wallets. In the test rig, 300 streams that expired a second apart took 2,492 log entries.

A first fix failed. An end in the open span that needs no more than it holds went ahead without waiting, since it only frees room. That brought the 300 streams below 300 entries. **But it changed a bill in seed 1162 of 2,000, so it was taken out.** An earlier hold with an overrun got room that came free only after it, and an older period then paid 160 less overage.

Home now knows [what holds have overrun](bugs/call-overtakes-expired-hold.md), which keeps calls behind expired holds too. That made [the second fix](bugs/split-streams-end-slowly-after-outage.md) possible.
