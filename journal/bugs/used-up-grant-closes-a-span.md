# The end of a used-up grant changed which other grant paid

**Found by** the comparison with the [sequential reference](../reference.md).

**Cause.** Its expiry or take-back closed a span, unless the wallet had come to rest before.

**Fix.** The end of a grant that final periods have used up closes nothing.

**Test.** `ReferenceStoriesTest.takingBackAGrantThatIsUsedUpChangesNoOtherGrant`.
