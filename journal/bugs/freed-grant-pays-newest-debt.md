# A grant that a raise freed paid the newest debt

**Found by** the comparison with the [sequential reference](../reference.md).

**Cause.** The period whose grant came free paid its own debt before an older period had its next turn.

**Fix.** Older periods repay first.

**Test.** `ReferenceStoriesTest.aGrantThatARaiseFreesPaysTheOldestDebt`.
