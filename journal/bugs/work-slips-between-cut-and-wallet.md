# A refund repaid overage that came after a cut

**Found by** the comparison with the [sequential reference](../reference.md).

**Cause.** In a split workspace, a record could come between a scheduled cut and the opening of its wallet. It then shared a span with the work before the cut.

**Fix.** Once a cut has stopped at the usage, new keys wait until the wallet is open, which takes one census.

**Test.** `ReferenceStoriesTest.aRefundTellsWorkBeforeADueCutFromOverageAfterIt`.
