# A customer who left and returned got the whole size again

**Found by** a model, as a tester of 0.6.0.

**How it showed.** It used 900 of 1,000, was deleted, and came back with a new anchor. All 1,000 were free.

**Cause.** Only a live limit could be continued.

**Fix.** [The one rule for replaced limits](replaced-limit-rule.md) takes the latest one, deleted or not.

**Cost.** It takes cluster format 7.

**Test.** `ReplacedLimitTest.aWorkspaceThatReturnsWithANewAnchorGoesOnFromItsUsage`.
