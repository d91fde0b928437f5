# A read could decide whether two limits shared a size

**Found by** the comparison with the [sequential reference](../reference.md). It showed when the first limit came back with `replace`.

**Cause.** A successor shared its predecessor's period if that happened to be stored. A wallet that opened beside a deleted limit also closed a span, which an open one does not.

**Fix.** It shares the period if the predecessor stood in it, and the leader stores that period first. A deleted limit keeps its open span.

**Test.** `ReferenceStoriesTest.aSuccessorSharesAPeriodThatNobodyHasRead` and `aDeletionBeforeTheWalletOpensClosesNoSpan`.
