# Release checks of 0.7.0

Models made these checks. Fixes went on until shortly before the release, so few checks ran on its very last commit. The [promise check](promise-check-of-0.7.md), the [costs and drills](cost-of-0.7.md), the [seeds](seeds-of-0.7.md) and the [reference](reference.md#measured) have their own pages.

## Planted bugs

The quick ones were all caught at `b62894d5`. The other 74 ran at `b34ffc59`, with up to 300 seeds each, or with the test that `rare.txt` names. Of those, 73 were caught.
`credit-before-debit` no longer compiled, and was ported. CI checks that a patch applies, but not that it compiles.

## Fault scripts

They ran from `b62894d5` to `e0b7797b`, beside the full test suite, at a load of up to 270 on 32 cores. That was a mistake. Of the 327 that had ended, 306 passed, four showed known issues, and 17 failed their set-up or a bound on time.
Those 17 ran again at a load of about 100, and 13 passed. `missed-merge-and-split-beside-dead-node` and `partial-tls-records-fill-heap` got through their set-up only at a third try, and then passed.
**`rebuild-is-slow-by-range` and `many-ranges-slow-return` missed their bounds on time in both runs.** They need a quiet machine to tell whether that is a regression. The six [older scripts](older-fault-scripts.md) that have no trigger or no verdict were left out.

## What the crowded run of the suite showed

One test was out of date. Five others ran out of time or lost a race with a repair, and nobody traced them further.
One of those was the upgrade under load, whose checker then also reported thousands of wrong cuts. It learns of the upgrade from a step that the run never reached, so it judged 0.6.0 by the new rules.

## Not done

- The drills `split`, `disks` and `idle` did not run on this release's final code, and neither did `failover`, `roll` or `directory`, which passed at `72921f39`.
- No hunt of new seeds ran after the last fixes of holds and wallets.
- No other model tested the last change to `Purge`, which made a version outrank logged work.
