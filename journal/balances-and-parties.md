# Alerts at a balance, and for each subject

## The problem

A model that built an AI API on 0.7.0 could not build automatic top-ups. After a small top-up a customer ran down to 5 of 1,100, and no percentage was crossed again.
It could not warn a user of their budget either, and its own poll of 15,009 keys took 72 s.

## When a low balance is told

A receiver charges a card for this alert, so a second id for one need is a double payment, and a missing one stops the customer.

| Option | Verdict |
|---|---|
| Arm it again once the balance has been above the amount, and count the armings in the id | The first design. A split workspace sees only samples of its balance, and a restore only the likeliest order, so the count can differ. A top-up that leaves the balance low would also be the last. |
| A sum of all grants' keys in the id | It survives two grants that race, but one grant that no log has changes every later id. |
| **Once for each funding** | Chosen. The id follows from the latest grant's key, the size, the amount, and the period if that has a size. It is a function of the state, so no history enters it. |

So a top-up that is too small is followed by another alert at once. A refund arms nothing, since the receiver still has an alert that it has not answered.
A purely prepaid limit is not told again at a period's end or a change of plan. The watch keeps 8 bytes of the last id, and a new watch takes them over.

Holds do not count, also those of an ended period that keep credit from moving on. Otherwise each month's end would start top-ups. A census can only lack work, and the limit is home's own, so a split workspace is never told too early.
A limit without alerts takes the cached path as before. One with them compares two more numbers for each charge.

## How a PUT leaves it out

The other options have a bit in `Omitted`, which 0.7.0 neither sets nor reads. With such a bit, each PUT of an older client would have ended the top-ups without a word, and each newer PUT would have been refused by an older node.
So the value itself says it: absent keeps, and 0 ends. Only a PUT that names the option has new bytes, and that waits for cluster format 8.

Likewise, 0.7.0's rules for fields that are left out relied on `alert_at` being impossible beside `per`. Its log entries must replay alike, so neither is ever filled in beside the other.

## Subjects and members

| Option | Verdict |
|---|---|
| A mark in each counter | It costs a byte in millions of rows, and a raise would have to visit them all. |
| **The bill that crosses** | Chosen. Work only grows, so the id can follow from the party, period, size, refunds and percentage. A cut that leaves a subject over a threshold sends nothing. |
| Queue them in the account, as the others are | That list is copied for each alert, and lies at home, so each would need a message between ranges. |
| **A table beside the rows** | Chosen. Splits, merges, images and backups carry it as they do the rows, and each range's leader sends its own. |

A restore brings back the unsent ones, and finds those of the logged work by the same function.

## What was checked

- `BalancesAndPartiesAlertsTest` holds each step of random histories against a model of the manual. It plays each twice, once through splits, merges and new leaders with the receiver down, and compares the ids.
- The restore's random customers and the call fuzzer have both kinds, and the simulation's `AlertCustomer` audits them under faults.
- That comparison found a hold that ended after its period. The replay ended it earlier, and so told a low balance that had never been. No log has that time, so the restore now names such a period.
- `prepaid-balance-runs-out-unwarned.py` compares the ids of a real split workspace with those after a restore.

No speed was measured.

## What remains

- Release 0.9.0 [tells alerts from state](alerts-from-state.md), which replaces the rule of the bill that crosses.
- If a subject's hold was open during a change of its size, a restore may judge its work by the other size, and so send another id. It does not name the workspace for that.
- Two grants that raced may be replayed in the other order, and the next alert is then named by the other key.
- A workspace's alerts of subjects share the webhook's line with all others, 64 at once for each lane. Beyond 8 MiB in a range, those that are dropped are arbitrary ones, and not the oldest.
