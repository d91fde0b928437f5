# Kinds of limit, and the parts of a ledger

## The problem

Soft, sliding, concurrent and per-user limits are to come. A review found the rule for what fits in seven classes: `Headroom`, `Excess`,
`ClaimJudge`, `CheckReader`, `MergedBudget`, `PeriodLimit` and `RoomForecast`. Each new kind would have changed them all. Likewise, a new
table in a range had to be added by hand to splits, images and restores.

## One judge

Four of the seven were one loop with different evidence. A holder that denies by a proof, a commit with an excess, a claim at home and a
`check` all compare a need with what is free here and with the most that can fit anywhere. `LimitKind.shortfall` is that comparison,
`ClaimJudge` the loop, and `Evidence` the difference. `Headroom` and `Excess` are gone. A restore asks the kind, and `RoomForecast` the row that the kind made.
`PeriodLimit` stays, since it bounds a limit's size from logs and judges no request.

One difference had to be kept for old logs. A proof of version 1 can show less room than is free, and then denies only if some limit is short.

I tried three forms, and timed each with `ApplyHarness` beside the commit before, taking turns on four cores of a crowded machine.

| Form | Plain mix | Only denials | Verdict |
|---|---|---|---|
| Every short request becomes a `Claim` and is judged | As fast, and no more garbage | 15 and 22% slower, 165 bytes more each | A spent limit denies at its callers' full rate |
| Every request is a small `Ask` | As fast, 48 bytes more each | 11 and 25% slower, 61 bytes more | I expected escape analysis to remove the object. The node's flags limit inlining, so it did not. |
| An `Ask` only if the budget is not free | As fast, and no more garbage | 7 to 14% slower, 35 bytes more | Chosen |

At the end, against the first commit of this release, in nanoseconds a command. These include the `report` call's changes to apply.

| Mix | Before | After |
|---|---|---|
| One workspace | 336, 332, 392 | 336, 328, 408 |
| 10,000 workspaces | 800, 734, 877 | 777, 778, 879 |
| Most commits above their holds | 367, 357, 335 | 414, 364, 353 |
| Only denials | 196, 213, 227 | 216, 218, 246 |

The digests of images and records are equal in all four. They caught one mistake: I froze accounts with `PagedMap.forEach`, which keeps no order.
Only the run with 10,000 workspaces and the new test of joining showed it.

## Does one class make a kind?

A trial patch, which [has since been built in](rates.md), adds a limit on what is held at once. It has a class of 11 lines and three small edits to name it. It matched a plain model
on 40 seeds, through cuts, splits and new leaders, beside a monthly limit on the same meter. It lacks only the refusal of a charge on that meter, which is the leader's.

I did not try the others, and they need more than their class. A soft limit needs a way to count holds without taking budget, and the census must not make a debt
of its overage. Sliding and per-user limits have state of their own, which is a `LedgerPart`.

## The version of a proof

A proof bounds the room until the room grows. A refund will make it grow with no change of a limit, so I considered a second counter. It would have needed a field in the image
and in three messages, and its own command, since a holder must log whatever ends its proofs. The limit set's version has all that, and its acknowledgement too.
So `Account.raiseRoom` begins a version of the limit set, even if the limit is the same, and is the only way to a larger cap. The cost is that the limit set is sent again.

## Holder names

A merge and a later split make a new holder at an old position. In a trial, one was credited with 400 units that nobody had debited.

| Option | Verdict |
|---|---|
| The birth in the position's last word, which is 0 at every split | Chosen. Links, commands and messages keep their bytes, and a name is an address that routes to its range. |
| A new field in each | Four commands and messages would have two forms until 0.5.0 has gone. |
| The range's generation from replication | It is not in the ledger's image. The ledger counts its own. |

Home finds holders by position, so it may not know a birth. Such a holder takes the round and no budget. That is right only if home has given it nothing, so home looks
for the name in each budget's links before it sends. Having the holder introduce itself first would have cost a round trip after each split.

## Parts

`LedgerPart` has the steps that a split, an image and a restore need. Nothing merges ranges yet, so a method for joining would have had no caller. But a merge will log the other range's image,
and loading an image is joining it to nothing. So there is one method, and every start of a node uses it. Joining two holders of one workspace is refused: it needs
home to recover what is in transit, which belongs to the merge.

## What it cost

The review expected 300 lines fewer. The three steps added 455, with imports and comments: 214 for kinds, 128 for parts and 113 for names. The two deleted classes had only 140,
and the names and the interfaces are new. What shrank is the number of places to change.

## Once the kinds were built

**One class is enough only for a kind that uses a known mechanism.** The concurrent limit is 11 lines, and a refusal of charges. The sliding limit brought a window, and the soft limit a budget that holds do not take.
Eight classes asked the spec whether it was sliding or soft, so a second kind with a window would have been judged one way and read another. Six now ask what the limit does. The other two compare specs, and `ArchitectureTest` lists all that may ask.
About 25 branches on `isSoft` remain in gathering and restores. Moving them would put both of those into `SoftLimit`.

**The clearing did not make the product shorter.** These are net lines in the product's source folders, by commit, with imports and comments.

| Step | Lines |
|---|--:|
| Kinds, parts and holders' names | +458 |
| Codecs divided by feature | +310 |
| One job each for the pipeline, the range service and `Resender` | +257 |
| A module for sockets | +110 |
| Code for 0.4.0, where it went in commits of its own | -166 |
| Repeats in requests, routes and commands, and `Request` divided | -212 |
| Repeats in restores and operators' commands, and `MergedBudgets` divided | 0 |
| Asking the kind | +8 |
| All | +765 |

More code for 0.4.0 went with seals, forks and lives, and cannot be told apart from those redesigns.

I expected to find the rest in dead code. A search of the bytecode for methods that nothing calls found one of 5 lines, beside the Java client's public calls. A search for methods of the same shape found none over 17 lines.
Reading about 20,000 lines found some 350 to remove, and the five new classes took about 130 back in imports and constructors.
A record of shared services in place of constructors' parameters might save several hundred. I left that, since each class would then see all of them.
