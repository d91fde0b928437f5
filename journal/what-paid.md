# A final row says what paid for it

## The problem

A model built an AI API on 0.7.0 and could not invoice a prepaid customer. One who had spent 80 of credit had the same row as one who owed 80.
The wallet knew the difference, but forgot it: a final period leaves the wallet, spans are folded, and spent grants are dropped.

## The figures

| Option | Verdict |
|---|---|
| Gross figures that add up to `used`, and a `refunded_to_credit` beside them | The first design. One span's keys cannot be told apart, so what a refund "had been paid by" is a convention, and the invoice needs five terms. |
| **Net figures** | Chosen. They are what the wallet stores anyway, and a customer owes `used + overage - refunded - from_credit`. |
| Rollover as credit | It is made of the plan's size, and nobody paid for it as credit. It counts under `from_size`. |
| The fields in every final row | Each plain period would need a mark of whether it predates them. They are left out when only a size had a part, so a plain period stores nothing and stays packed in 7 bytes. |
| `credit_expired` as of the instant of expiry | A hold that is open then and bills nothing would move the amount between two rows. Such a hold is in no log, so a restore that is called exact would differ. |
| **Pledges count as unspent** | Chosen for both `credit_expired` and `credit_left`. A hold that bills nothing then changes no figure, and the restore's proofs stand as they are. |

`Receipts` works the figures out once, in the step in which the period turns final. That is at home, with every range's usage counted, so a split needs nothing more. Its pool keeps the result.
Until then a `Receipt` has only what folding would lose. A plain charge never calls the wallet, so it does nothing new.

Each expiry is told by the next period that is current at its end. So a replaced limit's row has none, and the rows of one name add up across changes of plan, anchors and deletions.
A wallet begins its receipts at its first change under cluster format 8, from its spans as they stand. So the month of the upgrade has its figures too.

## A refund's room

`returned` is by limit, since one meter may have a limit whose minute is over and another whose month is not. It is stored in the refund's record, because a replay could not work it out again once the minute is forgotten.
It counts the work of periods that still run. A taken-back grant gives no room, but `returned` counts its work all the same: only home knows that, and the manual's step would otherwise grant a chargeback's credit again.

## What the checks found

The [reference](reference.md) got all six figures before the ledger did, from the same model, so it checks the wallet's bookkeeping and not the definitions.

| Check | Finding |
|---|---|
| The reference | 17 of 300 histories differed, all after an outage. A wallet skipped idle periods unless they could roll over, so their rows lacked credit that was left or had expired. It now passes through the readable ones while it has credit to tell of. |
| The restore's comparison | A restored refund that met only a sliding limit lacked its empty `returned`. |

## What remains

- If a hold from an earlier period outlasts a whole later one, that later row counts its pledge as left or expired, though the hold may still spend it. The earlier row's `from_credit` is exact.
- An expiry in a period that was already unreadable when the wallet reached it is told by the oldest readable one.
- A refund of expired credit gives room. If a limit spends that and is then replaced by one with other bounds, `credit_expired` still counts it.
- Sums for each grant are not kept, so free and paid credit cannot be told apart.
