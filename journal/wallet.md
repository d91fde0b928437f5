# A wallet that stores what each grant has paid

From cluster format 7, a wallet does all the arithmetic of grants, credit, rollover and successors. [The tour](../core/README.md#wallets) says how the ledger calls it.

## The problem

In 0.6.0, `Spending` worked out what each grant had paid from a period's total usage. So a refund gave back the wrong grant, a cut ate credit, and work that was held across an expiry was paid twice.
Models that tested 0.6.0 found 17 faults of this kind and of credit that moves between periods. The wallet's tests tell each one's story, most of them in `stories.txt`.

## The rules

The package `io.tallyhall.ledger.wallet` defines its terms in `package-info.java`, and `Wallet` lists its caller's duties.

1. **Spending is stored in spans** (`Books`). Sources pay in this order: the size, refunded room, plain grants by age, and credit by expiry. The open span is only a total. A grant, take-back, expiry, cut, replacement or period's end closes it, and stores each source's part. A raise closes nothing, and neither does a cut that stays above what the size has paid, or from format 9 [an expiry while the size pays for all of it](bugs/reserve-passes-an-expiry.md).
2. **Room returns to the span of its work**, last source first (`Counting`). Free size takes over what live grants have paid, and so does a grant that a hold frees (`Relief`). A grant that a refund frees stays free, so that a chargeback finds it.
3. **An ended period reaches only what it left** (`Tab.reach`, `Settlement`). With a debt that could call some of that back, it turns final only after the holds that were open when its own last one ended.
4. **Events apply in the order of their instants.** At one instant, holds end first, then credit, then periods, and then a waiting change. The caller sees to this.
5. **A successor shares its predecessor's size** (`Succession`). If their bounds are the same, they share plain grants too.

After each event, `Settlement` visits the periods in the order in which they were last current, and repeats that until nothing changes. In each period:

1. Free size takes over from live grants in the closed spans. In the current period they have the size ahead of the open span, since only so does a sum of its calls equal the calls one by one.
2. Its room and that of the periods before it pay their debts, the oldest first. An older period's room is only what the open span leaves.
3. A soft period's pledges yield to its debts.
4. An ended period's free size rolls over.

During a raise, and a closed span's refund or end of a hold, the open span keeps just what it had until the older periods have settled. So they have what comes free first.
A period rolls over no more in all than the balance lacked at its end. Otherwise a hold across the end would add to the balance once the next period had spent some. For the same reason, the cap counts what the current period has used of the balance.

## What changed from the first design

The rules came with a small model in Python, which is not in the project. These points differ from it, mostly because it gave a customer less than the manual does.

- A refund of expired credit gives room until the period's end. It neither moves on nor rolls over.
- A refund takes a taken-back grant last. With a size of 300 and a grant of 500, charge 300 and 500, take the grant back and refund the first key: the model gave no room. The price is that a refund of the second key gives that 300 instead, and it may roll over. One span's keys cannot be told apart.
- Every close pledges room to all of a soft limit's holds. The model left a hold with nothing after a cut, so a later expiry made it overage.
- A soft hold's pledges yield last source first, and go straight to the debt. Taking them span by span made a sum of calls differ from the same calls one at a time. A split workspace would then have differed from an unsplit one.
- A shared size rolls over only after all its periods have had their turn.
- A period turns final only after its end is applied. The model went by the clock, which can finish a period before it has rolled over.
- A limit that comes back reopens its row. If its predecessor has another size, it brings its usage to that one.
- The wallet knows no hold's key. A period that waits for holds counts them, and takes a new span number to tell them from later ones.
- A span stores only the sources that it drew on. Storing all that it could have used would take memory with the square of the grants.

## The conversion

`WalletConversion` deals each period as `Spending` does, once every cut, expiry and move of credit is over. If it has grants, work and holds get a span each, since one span could move a pledge to another grant. It converts as of the instant before the first due event, so an outage across the upgrade keeps its order.

Its first version let a final period call lent credit back, which changed a final bill. Two of 1,500 random histories showed that. A period that has overage at the conversion gives up calling back too, or a balance would fall. A further overrun there is overage, which 0.6.0 might have paid.
Format 6 does not tell expired credit from taken-back credit, so both count as expired. A limit that format 6 replaced [shares its successor's size](bugs/takeovers-lost-their-chain.md).

## What was checked

- `WalletTest` plays each story three ways: plainly, with the open span counted in sums, and with folding and encoding after every step.
- `WalletLawsTest` checks six laws on 1,000 random histories of 60 steps. 30,000 pass. The first 10,000 found that a size which a soft hold gave up paid a debt before its own cut.
- `WalletConversionTest` raises the format of a split or unsplit workspace after up to 60 random calls, and compares every row and balance. It has no deletion or new anchor. `testing/upgrade/credit.py` upgrades real nodes under load.
- `WalletStoriesTest` tells the faults' stories on ranges. `WalletRacesTest` lets everything race while mail is lost, and 2,000 seeds pass. `AgainstReferenceTest` compares the ledger with another model's reference.
- The Python model was given the changes above, and compared on every row and balance after every step of 9,000 histories. One differed, because the model passed over a replaced period's end. It agrees once the model stops there, but the rerun of all 9,000 did not finish. The model has no growing holds and no limits that come back. One model wrote both the wallet and those changes, so this is no independent check of them.
- The constants of `footprintBytes` are estimates, and no speed was measured. An event [visits few sources and spans](indexed-wallet.md), but a plain charge must still never call the wallet.

## Choices in the ledger

- **A key's `decided_at` is its span number.** So no hold or record changed, and a restore can work from logs. The price is that a key in the millisecond of a close waits for the next one, and a claim that a close overtakes is made again. The next close then waits for it. Moving the ledger's time on instead was rejected, since many closes could push it ahead of the clock.
- **Every call of a wallet gathers first.** Trying an event at both bounds of the open span would avoid that, and was left as speed work. So while a range is away, grants, take-backs, changes, refunds and the ends of older holds wait. In 0.6.0 grants, take-backs, cuts and refunds took effect and ended `unknown`, and a covered commit needed no other range.
- **Usage travels in the totals of transfers**, which already survive loss, splits and merges. A census's sums would have needed the workspace to stand still.
- **A take-back's `amount` leaves out what holds have pledged**, and a resend adds what they have given back. Any fixed amount is wrong if the hold then commits, or else if it is released.
- **A cut of a limit with only a size binds at once, as before**, and opens the wallet afterwards. Gathering first would have refused an emergency cut while a range is away.

## Mistakes on the way

| Found by | Mistake |
|---|---|
| The simulation | Home noted each key's time in the wallet, but not when a cached `ChargeRows` row decided it. Replicas differed. |
| The simulation | While an expiry waited for a range, later keys spent the size, and then a claim from before the expiry spent the credit. Such a claim is now made again. |
| The reference | With two events due, a hold of a span that the first had closed ended in the open span's sum, which stopped the node. |
| The reference | A growth that went to home for its wallet passed its subject's limit. |
| `SlowLinksTest` | A grant waited for a census, and was then dropped as late, every time. |
| The simulation | A hold across a period's end let more roll over than the cap. |
| `DueOrderTest` | Storing each of 7,000 idle minutes took 67 s in a split workspace. Only the readable ones are stored now. |

## What remains

- A refund gives no room on a limit of 2^53 - 1. `used` never falls, so it would have to pass the greatest amount that clients can read.
- The state budget refuses grants and PUTs, but not a refund that closes a span. Spans fold at a wallet's next event or change.
- A split workspace's list of grants goes by a census. While a verdict on a closed span's hold is still uncopied, it can show another grant's share.
- A replaced limit's row shows the `limit` of the wallet's last call, and not what its successor has spent since. Its bill is exact.
