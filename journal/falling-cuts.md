# Cuts that go on falling

## The problem

A cut stopped at what was used and held at its moment, and stayed there. A model that played a customer cut a lifetime limit of 20 to 2
while 20 were held, released them all, and put 2 again. `GET` said 2, and 20 more were admitted. A downgrade during open streams
is the common case, and on a lifetime limit the room stayed for good. The manual stated the rule, so no checker objected.

## The rule

A cut stops at what the size has paid or holds, and falls as those holds end. Grants come on top of that, since [wallets](wallet.md) store what each has paid.

At first, a period's limit was the greater of its size plus grants, and `used + held`, so a cut could eat a grant. That was one formula with no memory: the plain model lost
its `limit` field, and the audit its two passes that worked out where cuts had stopped and which raises had kept that.

The ledger already had what this needs. A cut's unpaid part was `owed`, and was forgiven once a census had shown that no holder had free
budget. Now it stays, and whatever frees budget at home pays it before overage. Such a budget stays gathered, exactly as one in debt does, so
`Allotment.arrears` stands for both.

| Option | Verdict |
|---|---|
| Keep what is owed, and keep the budget gathered | Chosen. Nothing is free under such a cut, so gathering delays no admission. Each hold's end is a claim. |
| Let each holder drop what its own holds free | A holder cannot know when the sum has reached the size, so it would take too much or need a share of the cut. That is a second escrow. |
| Pay overage first | A customer who downgrades would see overage turn into usage that no plan covers. |
| Make stopped cuts of 0.5.0 fall at the upgrade | A top-up that was bought after such a cut would vanish with no call by anybody. Putting the same size again does it instead, which is what the customer had tried. |
| A new tag for the PUT | A leader that had not yet heard of format 6 could log the old one after it. The entry's version sets a flag in the ledger instead, which splits and images keep. Holder names needed that flag too. |

A consequence that surprises: after a cut to 100 with 500 used, a grant of 200 makes no room. It used to give 200.

Two things that I missed at first. `Retry-After` named the first expiry, although that hold's budget falls away. A row of usage cannot show
a cut from a grant, so it now carries the amount in protocol 3. And paying the cut made every hold's end read the pool, which is another
object; the allotment now has that flag itself.

## Restores

The old rule needed one number from the logs, the limit just after the cut. I expected the new one to need none, since it has no
memory. That was wrong: `used` has the memory. A cut comes to rest at what was used at its moment, plus what the holds of that moment went on to cover,
and all other work beyond the size is overage.

`FallingCut` bounds that from below by work that surely fitted, and from above by the work that began before the cut. Two findings:

- **Most cuts now need less.** If commits stay within their holds and log their `shortfall`, the bounds meet without `period_limit`.
- **Some cannot be determined.** A log has a hold's start and not its end. A shortfall before the cut may have been repaid, and one after it
  was not. The restore names such a period; `used + overage` is exact either way. `period_used` settles every cut at which no hold was open.

Taking the logs to have every hold would have named fewer periods. But callers who log `period_limit` were told that they need not
log releases, and their overage would have become usage without a word.

The differential test restored 1,550 random histories. All 12,262 rows that it did not name were exact. It named 3,404, of which 273 differed.
In 100 further seeds, three named a period although the logs were full: the cut fell between home's first image and its later one, and I had ignored the rows
logged with changes that the backup has. With those, 12,000 more histories had no wrong row and no needless name.
A backup of 0.5.0 is replayed by the old rule, which its images show.

## What shows it

| Check | Result |
|---|---|
| The customer's script, on three real nodes | 2 admitted, where 20 were |
| The history check, for 60 s on real nodes under splits, kills and cut links | 977 reads under a cut, and none wrong |
| `CutTest`, and the plain model on 150 seeds | Equal, in one range and in several |
| `claims.pml` | Holds in 1.5 million states. It fails if the cut stops, settles without gathering, or lets the budget scatter. |
| The planted `cut-stops-at-its-holds` | Caught by 11 of 60 seeds |
| The planted `cut-stops-before-gathering` | Caught by 1 of 60. It now has to remove two guards, since apply gathers by itself. |

## A cut that only home had heard of

Seed 71502981 allowed a charge of 1 beside a debt of 4, and passes with the fix laid over its build. Home's proof of usage had taken a cut's size as soon as home logged it, so home billed a record as overage while a holder that had not heard of the cut still admitted work.
The proof now goes by the whole cap until every holder has returned what it had free (`Pool.capThatBindsAll`; `CutTest.itMakesNoOverageWhileAHolderMayStillAdmitWork`).
