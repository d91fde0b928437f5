# The recount: a split workspace after a possible loss

## The problem

A range that goes on after a vouch may be [wrong about everything that it shares](bugs/vouch-leaves-split-workspace-wrong.md) with the workspace's other ranges.
A model's prototype rewound home or a slice in 1,000 random histories. Only 190 ended right by the surviving keys: 373 stalled, 193 passed the limit, 193 denied what fits or misread, and 51 threw.

Each holder's own usage and holds go back together with its keys, so those are always true. All else can be worked out from them. [The steps](../core/replication.md#a-split-workspace-is-counted-again) are in the manual of the code.

## Choices

| Question | Chosen | Not chosen |
|---|---|---|
| How are commands of the time before kept out? | A fenced account turns them down, and a leader's `Holder` and `Home` end with their `Epoch`. A recount takes several trips through the log, so none is left when the fence falls. | An epoch in every command of escrow. That changes seven encodings, and all workspaces pay for it. |
| How are such messages kept out? | An envelope with the epoch, which a workspace that has never been counted again does not have. | Rounds above all earlier ones. They cover neither claims nor transfers. With epochs, every round simply starts again at 1. |
| Which verdicts may a holder copy? | Those whose digest is its claim's. | All: the old disk may commit a claim whose number was given to another. None: a harmless vouch would lose answers that callers have. |
| What is held? | The sum of the holds themselves. | The counters. A split leaves those with the parent, so they are right only in a sum over ranges of one history. |
| What happens to holds that do not fit? | They expire, in one holder at a time, after which home looks again. Holders report sums by wallet span, so no message grows with the holds. | Keeping them as under a cut. Their commits would then count as used beyond the limit. |
| What happens to usage that does not fit? | It becomes overage in home's own counters, whose `used` may go below zero. Only sums are ever read. | Telling each holder its part. That is one more step, with the same sums. |
| What about limits that home has lost? | It appends them as deleted. | Taking the holders' newer set. The pools and wallets would not follow it. |

## What the random tests found

`SurvivingKeysTest` compares a workspace with an unsplit one that gets only the surviving keys. The call fuzzer adds every other kind of limit and change, and demands that a harmless vouch changes no row.
The first version passed the comparison, and the fuzzer found three faults in it:

- A hold whose end was a pending claim at the fence never expired. The sweeper was not told of abandoned claims, since until then only the end of a term had abandoned any.
- A lost limit kept its version, which was above its live namesake's. A wallet that opened later took it for the one put last, and the live limit was never judged again. Lost limits now have version 0.
- A closed period's `paid_by` still had the lost work. It is now brought within the usage, and holds that come back into such a period end.

The test's own first version rewound home across a merge and a second split at the same point, beside the new slice. That slice had keys whose usage had gone with home. No recount can mend this, so [such a vouch is refused](vouch.md#a-loss-of-a-split-a-merge-or-a-change-of-members).

Without the fence, 98 of that test's 150 seeds fail, and 18 of the fuzzer's 50. With it, 1,000 further seeds of the first and 360 of the second passed.
The simulation's random faults include only harmless vouches, since its audits would have to excuse every lost key. `LossyVouchTest` has lossy ones on simulated nodes.

## What is left

A wallet forgets a period once it has closed, so the credit that lost work spent there stays spent. The period's `paid_by` says how much that was, but not of which grant.
Giving it to a live one could turn expired credit into new. `RecountTest.lostWorkOfAClosedPeriodGivesItsCreditBack` is expected to fail.

## What stays impossible

- Lost work that nobody resends is unbilled, so usage can fall once.
- The feed gives a resent `record` a second row. A row's id comes from `decided_at`, which was lost with the first.
- Rows and alerts that were sent cannot be recalled.
