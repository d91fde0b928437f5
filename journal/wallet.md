# A wallet that stores what each grant has paid

**`Wallet` is written and tested, but apply and restore do not call it. So it has fixed no bug yet.** The last section lists what remains.

## The problem

`Spending` works out what each grant has paid from a period's total usage. So a refund gives back the wrong grant, a cut eats credit, and work that is held across an expiry is paid twice.
Models that tested 0.6.0 found 17 faults of this kind and of credit that moves between periods. The wallet's tests tell each one's story, most of them in `stories.txt`.

## The rules

The package `io.tallyhall.ledger.wallet` defines its terms in `package-info.java`, and `Wallet` lists its caller's duties.

1. **Spending is stored in spans** (`Books`). Sources pay in this order: the size, refunded room, plain grants by age, and credit by expiry. The open span is only a total. A grant, take-back, expiry, cut, replacement or period's end closes it, and stores each source's part. A raise closes nothing.
2. **Room returns to the span of its work**, last source first (`Counting`). Free size takes over what live grants have paid, and so does a grant that a hold frees (`Relief`). A grant that a refund frees stays free, so that a chargeback finds it.
3. **An ended period reaches only what it left** (`Tab.reach`, `Settlement`). With a debt that could call some of that back, it turns final only after the holds that were open when its own last one ended.
4. **Events apply in the order of their instants.** At one instant, holds end first, then credit, then periods, and then a waiting change. The caller sees to this.
5. **A successor shares its predecessor's size** (`Succession`). If their bounds are the same, they share plain grants too.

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

`WalletConversion` deals each period as `Spending` does, once every cut, expiry and move of credit is over. Work and holds get a span each, since one span could move a pledge to another grant.

Its first version let a final period call lent credit back, which changed a final bill. Two of 1,500 random histories showed that. A period that is not final still does so, by rule 3. So a balance can fall at the conversion, by exactly the overage that it pays.
Format 6 does not tell expired credit from taken-back credit, so both count as expired. Limits that were replaced before the conversion share no size.

## What was checked

- `WalletTest` plays each story three ways: plainly, with the open span counted in sums, and with folding and encoding after every step.
- `WalletLawsTest` checks six laws on 1,000 random histories of 60 steps. Run far more with `-Dwallet.histories` before the switch.
- `WalletConversionTest` converts an unsplit format 6 account after each of 60 random calls. 1,500 seeds pass, and CI runs 100. It has no split, deletion or new anchor.
- The Python model was given the changes above, and compared on every row and balance after every step of 9,000 histories. One differed, because the model passed over a replaced period's end. It agrees once the model stops there, but the rerun of all 9,000 did not finish. The model has no growing holds and no limits that come back. One model wrote both the wallet and those changes, so this is no independent check of them.
- The constants of `footprintBytes` are estimates, and no speed was measured. Each event walks all sources and spans, so a plain charge must never call the wallet.

## What remains

Rule 4 must be in the ledger first. Everything below begins with cluster format 7, or with the next one if 7 has been released.

1. **Give each key a span number.** Home offers its number plus one as `nextSpan`, and keeps it if `spanNumber()` shows that a wallet took it. Put the number in notices and verdicts, and in a prefix of holds and records. A key may leave it out while the number has not risen since its periods began. Each late report needs its own.
2. **Gather before every call of the wallet.** A holder takes the new number in the entry in which it returns its allotment. It must also report its work, held amount and count of holds, which home gives to `count` as one `Usage`. A gather by itself must close no span.
3. **Send refunds, and the holds of closed spans, to home** as claims with their number (`isInOpenSpan`). A new key's claim that is dated before a close must be made again, since a closed span takes no new key. Keep the budget gathered while `needsEachCall()`. To avoid a gather, try the event on a `copy()` at both bounds of the open span.
4. **Keep wallets in `Account`**, with `AccountCodec`, `ownedBy` and `measure`. Convert each at its first gather. A limit with only its size needs none. Refuse new spans past the state budget.
5. **Switch apply.** `LimitEditor` calls `enter` and `stopRollover`, `LimitChanges` calls `grant`, `CreditChanges` calls `takeBack` and `applyNextDue`, and `Refunds` calls `refund`. Enter each idle period too. After each call, set every `Allotment`'s cap and repaid debt from `reading`. A row's `next_limit` and what a cut still wants are not in `Reading` yet. Check the bounds on grants by `balances()`, so that spent credit does not count.
6. **Fold.** Call `forget` on final periods, and `fold` with the number that was current one retention and one longest hold ago. If each new number is at least the time in milliseconds, that needs no table.
7. **Switch restore**: merge the holders, convert, and feed the logged lines to the wallet. That replaces `CreditReplay`, `Takeovers`, `PeriodLimit` and `FallingCut`. `Spending`, `Credits`, `Handover` and `CallBack` must stay for one release, to apply older entries.
8. **Rewrite** `docs/credits.md`, the refunds in `api/http.md` and `core/README.md`. Have another model write a sequential reference from the manual, and compare the ledger with it: split, unsplit and across outages.

Two questions are open.

- A take-back's amount includes what open holds may still spend, as it does today. Whoever pays it back may pay for used work. `Balance.pledged` has that part, if the answer should name it.
- A key's `decided_at` could serve as its span number, and then no record would change. No key could then be admitted before a close in that close's millisecond. This was not tried.
