# A split workspace's expired holds spent the wrong grant

**Found by** the comparison with the [sequential reference](../reference.md).

**Cause.** Home let a hold end once it knew how much room there was, which usage alone can prove while earlier holds are still open. It also checked no end that came on time.

**Fix.** Where the order matters, home asks whether every earlier hold has ended (`DenialGrounds.followEarlierHolds`). So such an end waits while any range is away.

**Test.** `ReferenceStoriesTest.aSplitWorkspacesHoldsEndInOrderAfterAnOutage` and `aHoldThatEndsOnTimeWaitsForAnEarlierOneOfARangeThatIsAway`.
