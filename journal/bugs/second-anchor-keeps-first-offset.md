# A second anchor kept the first one's offset

**Found by** a model, as a tester of 0.6.0.

**How it showed.** Months ended on their last day, and not on the 28th. The next change of size then moved them unasked.

**Cause.** The new anchor was applied to the live limit, whose zone was already the old anchor's offset.

**Fix.** `WorkspaceSettings.ownSpecOf` first goes back to the plan's spec, or takes off an offset that an anchor brought.

**Cost.** It takes cluster format 7.

**Test.** `ReplacedLimitTest.eachAnchorMovesEveryLimitByItsOwnOffset`.
