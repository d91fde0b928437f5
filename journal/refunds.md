# Refunds are counted beside usage

## The problem

The runbook said to refund with a grant. A customer who was charged 700 twice and then refunded was exported with `used` 1,400 and `limit` 10,700.
That row equalled the row of a customer on a larger plan who really owed 1,400, so no invoice could be right for both.

## The options

| Option | Verdict |
|---|---|
| Lower `used` | It breaks P7. Holders also deny by proofs that rest on usage never falling. |
| Mark some grants as refunds | A grant is tied to no key, so nothing stops two refunds or one that is too large. A period allows 10,000 grants, and a subject's limit none. |
| A counter `refunded` that only rises, and raises the period's limit | Chosen. |

## How it works

The refund's record lies where an addition numbered 0 would, so splits, backups and the feed needed nothing new to carry it.

A refund is a claim whose lines ask for nothing. The existing code for claims then gives it one verdict, keeps its period from being `final` while it is pending, and holds the feed's cursor back.
A workspace in one range takes the same path, and judges the claim at once.

## What was harder than it looked

**Another holder can still deny by the old limit.** The caller must not be answered until every holder has dropped its proof. Holding back the verdict until then would be simplest, but it can deadlock:
a new leader answers no census until it has the verdicts on the claims that it inherited. So the holder asks home for a census after the verdict, and a replay asks again.
The same message fetches the current period of a deleted limit, which no holder is otherwise told of.

**Records do not name their limits.** A holder hears of a new limit some time after home made it, and charges in between do not count on it. Going by home's time would refund work that the limit never billed.
Storing the limit set's version in each record would be exact, but adds at least a byte to a charge's record of about four. Instead each holder keeps the 16 latest spans in which it lagged (`AdoptionLags`).
They tell exactly which limits it obeyed, except within the millisecond of a change.

Our first rule refunded only the limits that stood through the whole lag, and through all of a key's late reports. We took that for the safe side, and it was not.
When a limit was replaced, neither the old one nor the new one qualified, so the call answered `refunded` and the invoice stayed. A tester on real nodes found 417 used and 406 refunded.
The simulation had missed it, because its workspace always had one limit that never changed. Now a refund counts once for each name that stood.

**A backup's images are from different instants.** Home may have the room while no holder has the refund, or the reverse. Holders therefore count the room too, and a restore takes their sum with the logged refunds.
Room that only home knows of is dropped, since its key can be refunded again. If it was already spent, the limit stays at what is used.

## Limits that remain

- In a split workspace, each refund begins a new version of the limits, as a grant does. Many refunds a second beside a scarce budget should delay its denials. We have not measured that.
- A restore does not keep the holders' lags. A key that raced a new limit before the backup, and is refunded after the restore, is judged by home's time.
- A whole refund of a stream whose late reports fell in a later period gives no room in that period.

## How it is checked

`RefundsTest` has a case for each trap above, and `RestoreRefundsTest` for the log. About a third of the simulation's seeds run `RefundingShop` under all faults, and judge its answers, usage, feed and restore.
The `refund` event of `bench` makes refunds beside the measured load, and the audit counts their room.
