# A sequential reference for bills and balances

The [wallet](wallet.md) and its tests came from one model, so they could share a misreading. Another model therefore wrote a reference from the manual and the wallet's five rules, without reading the wallet or the ledger's arithmetic.
It is the test package `io.tallyhall.range.reference`, and imports nothing of the product.

## How it is used

`AgainstReferenceTest` takes each step of a seeded history on the real ledger and on the reference. It compares each answer's status and amounts. At each read, it compares every row's `used`, `overage`, `refunded`, `held` and `final`, [what paid](what-paid.md) for each final row, each limit's `remaining`, and each grant's `left`.
The ledger runs in the range tests' rig, where it is split and merged, changes leaders, and loses one range or all of them while events come due. The reference ignores those steps, so they must change no figure.

```sh
mvn -B -q -pl core/range -am test -Dsurefire.failIfNoSpecifiedTests=false \
  -Dtest='AgainstReferenceTest#aChosenMixAgrees' -Dwithout=SUBJECTS,ANCHORS -Dhistories=10000 -DfirstSeed=1 -Dstories=10
```

`Ingredient` has the names that `without` takes, and `-Dwithout=,` leaves nothing out. A history takes 10 to 15 ms. One that differs is shrunk to a story, in which the ledger's figure comes first:

```text
  change to plan [tokens 500/2h soft]
  charge k9 300: allowed
  put tokens 0/2h soft
  charge k12 400: allowed
  refund k12: refunded 400
  READ
  => tokens soft 00:00-02:00 has overage 300, not 0
```

To play one again, run `AgainstReferenceTest#aChosenStoryAgrees` with its steps in `-Dstory`, on lines or between semicolons.
If a story still has a split or an outage, the ledger disagrees with itself, and so is wrong whatever the rules say.

## Where the rules leave a choice

The reference first chose otherwise on these points. Stories showed the ledger's choice, and the reference took it over where the manual allows it. So on these points it is no independent check.

- Free size takes over the last grant first, in the oldest span first, and before any overage is repaid. The open span gets the sources that the closed ones leave.
- A grant that a hold frees takes over in later spans before the freed size does, even if the grant has ended since. That is what those spans would have spent without the hold.
- A cut closes a span only if it goes below what the size has paid. What a hold gives back goes to the cut before it repays overage.
- A soft hold gets its pledges when a span closes, or when it grows in a closed span. Any cut takes all its live pledges.
- A period rolls over at most what the balance lacked of the cap at its end, whatever its holds free later.
- A limit that comes back within its period goes on from the size that it shared, even with `replace`.
- A subject's override outlasts a plan or a PUT that changes only whether the limit is soft. A subject's hold has room of its own only while its limit stays hard.

## Later changes to it

The model that then mended the ledger made these changes, after reading both. So they are no independent check either.

| Change | Ground |
|---|---|
| A soft period's holds keep no pledge of a size that has been cut away, also after a refund or a return. | alerts.md says that a cut of the size stops at `used`. |
| What a hold frees goes to older periods before the open span. | [The rules](wallet.md#the-rules) say so for a closed span's end of a hold. The reference had billed overage beside unspent credit. |
| It goes on settling while overage changes, and not only while free room does. | The rules repeat until nothing changes. |
| The rollover cap counts what the current period has used of the balance. | The rules let no hold add to the balance, and the simulation's audit demanded it. The ledger had the same fault, and both were changed. |
| A subject's counter goes on only from a limit that stood in its current period. | limits.md says that a replacement counts from zero, and rule 5 shares only a period that still runs. |
| No size rolls over into a balance that a deletion has taken back. | By rule 3, an ended period's debt reaches its own size, even if the limit is deleted. |
| A period does not wait to turn final for a size that no hold can return. | [Nothing could repay its overage](bugs/spent-size-delays-final.md). Both sides were changed together. |
| An override outlasts a PUT that changes only the softness. | **This follows the ledger**, which did so in 0.6.0 too. api/http.md said otherwise, and was changed. |
| A subject's refund of an ended period shows under the live limit that counts alike. | **This follows the ledger**, whose change is in the changelog. |
| A limit is not resumed once its subjects' counters have gone on in a period with another end. | **This follows the ledger**, which does so on purpose. Its ended period [stays readable](bugs/subjects-last-period-unreadable.md). |
| A current period does not call its size back from the rollover balance, and a size that ends twice rolls over at each end. | Credit and the balance stay through a replacement. The reference had used the balance up and billed overage too. |

An outage that ends at a hold's expiry now lasts 251 ms longer, since promises.md lets a hold count for a moment after it.

## Measured

At 6a9e7859, 72 of 3,000 histories of the full mix differed. CI now runs 300 of that mix with nothing left out, and a planted bug in each of the five rules fails them.
At 97dd1083, 6 of the 100,000 new histories from seed 2000000 differ.

| Seeds | Difference |
|---|---|
| 2022240, 2072994, 2090839 | A hold came right after an outage, before due credit had ended. The list of grants then seems to count its pledge as spent. |
| 2065452 | An idle subject with an override keeps overage that a soft successor would have repaid. That [is mended](bugs/idle-subject-is-repaid-by-wrong-size.md). |
| 2036743 | A limit comes back after its successor has rolled their size over. The ledger has 300 more rollover. The reference was wrong, and is mended. |
| 2046531 | After a call back beside a cut, 30 lie under another grant. The ledger [was wrong](bugs/raise-spends-lasting-credit-first.md), and is mended. |

Of earlier runs, seeds 208797 and 213722 now agree, and 242356 is of the table's first kind.
In seed 210620, a replaced soft limit's hold gets its pledge only when the wallet opens, and so takes a refund's room while it is open. plans.md allows that, since what is held comes off the new limit.

With the ledger's last fix of bills, 20c9fcc5, on top of e324e65f, 1 of 61,000 new histories differs. They were 20,000 each from the seeds 5000000 and 5100000, and 21,000 from 5200000.
In seed 5210811, a replaced period with overage turns final while the reference still waits for a hold of an earlier period. It seems that the wallet never took that period in, and the hold could repay nothing. The amounts agree, but a later raise would repay that overage only in the reference.
The ledger is the one that follows the manual, by which a period is final once it is over and its last hold has ended. The reference waits longer than it must, and has been left so.

## What it leaves out

Calls come one at a time, so races between callers are left to the simulation. Histories have one meter, periods of one or two hours or a lifetime, and amounts far below the largest.
They have no members, zones, rates, alerts, suspensions or default plans, and no upgrade or restore. No two holds expire at the same instant, since such holds end in no set order. A read waits for what has just come due.
