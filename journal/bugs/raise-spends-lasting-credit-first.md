# After a raise, an older period's overage took lasting credit before credit that expires

**Found by** the comparison with the [sequential reference](../reference.md), in seed 2046531.

**Cause.** A raise frees grants in the current period's closed spans and in its open one. The open span let go first, so the older period's debt took 30 of a lasting grant. The closed spans then freed credit that was about to expire.

**Fix.** The size takes over in the current period's closed spans before the open span lets go of anything.

**Test.** `ReferenceStoriesTest.aRaiseRepaysAnOlderPeriodWithTheCreditThatExpiresFirst`.
