# Where the rules of earlier formats live

## The problem

A logged command keeps its meaning for ever, so each fix left its old branch beside the new one. Before this change, 58 lines of `ledger.rules` asked about a format before 8. `LimitEditor` alone had a check in almost every method. A reader had to know three releases to follow one PUT.

## The options

| Option | Verdict |
|---|---|
| Convert old data with a bundled 0.7.0, and delete the old rules. | Not adopted. It saves under 3% of the lines, and every build would depend on a frozen release. |
| Copy each class that differs into `earlier`. | A fix that needs no new format would have to be made twice. |
| Name each difference as a flag that the rules ask for. | It takes the fewest lines, but the branches stay where they were. |
| Hand a rulebook to every rule. | The leader also asks rules, and has only the state. Most constructors would change. |
| **Let the state hold a rulebook, whose methods `earlier` overrides.** | Chosen. |

Only the last was built. `Rulebook` has today's version of each small rule that differed. It also makes the four classes that differed in several places: `LimitChanges`, `LimitEditor`, `WorkspaceChanges` and `AlertRules`. `Editions` picks a subclass by the ledger's format. Each subclass extends the next later one, so `Format5Rules` says only how format 5 differed from 6.

That has costs. The state must not know the rules, so it holds the rulebook as an `Edition`, and `Rulebook.of` casts it back. Some one-line rules now lie a step away from their only caller. And 18 methods of `budget` became public, because the moves of old credit left that package.

## Two wrong guesses

**That a ledger's format decides everything.** Three rules go by the entry's own version, which is a separate number and is in no image. `EarlyEntryRules` keeps them so for a ledger of any format.

**That format 6's credit could leave with format 6.** It is data, not a format. A ledger of format 8 can have some, from an old image or backup, until a wallet takes it in. So even today's rulebook has an `OldCredit`.

## What moved, and what did not

| | Before | After |
|---|--:|--:|
| Lines of `rules` that ask about a format before 8 | 58 | 0 |
| Lines of `rules` that ask about format 8 | 22 | 18 |
| Lines in `earlier` | 230 | 1,367 |
| Other lines of the ledger | 28,036 | 27,702 |

The aim was under 25,000 other lines, and **it was missed by 2,700**. The seams take 319 lines. The whole classes that are left and serve mainly old formats have only 1,256:

| Classes | Lines | Why they stay |
|---|--:|---|
| `Credits`, `Credit`, `Rollover`, `KeyedAmounts` | 395 | They are fields of every stored `Pool`. |
| `CreditPools` | 284 | `Account`, `ClaimJudge` and the leader read it, and none of them has a rulebook or may import `earlier`. |
| `WalletConversion`, `Spending`, `Takeovers` | 416 | Today's plain budgets enter a wallet through them too. |
| `CreditCommand`, `BookCommand`, `Overruns`, `ChangeRule` | 161 | The leader logs or uses them while a cluster is at an earlier format. |

`ChangeRule.FORMAT_6` is still tested in `limits`, `AdoptionLags` and `SubjectRow`. The rules also still follow marks in the data, such as `Change.version1` and `Limit.isOfFormat7`. The leader in `core/range` has 40 lines with checks of its own. So history was never most of the ledger, and moving all of it would not reach the aim.

## How we know that no byte changed

Both builds got a temporary hook that hashed every record, and the image before most entries. Long runs and large ledgers were sampled.

- The tests of the ledger, restore and ranges gave equal sums for each test class, over 1.0 million records and 3.5 million images. Of those, 372,000 came before an entry of version 7, 116,000 before one of version 6, and 39,000 before an earlier one.
- Most tests run at format 8, so 35 classes ran again on a cluster that was held at format 6. On each build 178 of the 964 tests failed there, since they were written for a later format, and all sums were equal. At format 7 both runs met a time limit in the 33rd class, and the sums of the first 32 were equal.
- Those two runs called each of the 64 overriding methods in `earlier`, not counting `Version1`.
- Those runs came before a rebase over other changes of the rules. Afterwards, eight seeds of the simulation gave equal frames, disk writes, images and records on the commit and its parent.
- The stored folders of formats 6 and 7 opened whole on real nodes.
