# Soft holds kept or yielded the wrong pledges

**Found by** the comparison with the [sequential reference](../reference.md).

**Cause.** There were three slips. A refund could pledge a size that had been cut away. A limit that came back compared its new size with its own former one, and not with the one that it shared. And a size that holds yielded to a debt went to the open span.

**Fix.** Each settlement takes the pledges of a cut size, a cut is judged by the shared size, and what is yielded goes straight to the debt.

**Test.** `ReferenceStoriesTest.aRefundLeavesNoCutSizeToASoftHold` and `aSoftLimitThatComesBackCutsTheSizeThatItShares` and `whatSoftHoldsYieldGoesStraightToTheDebt`.
