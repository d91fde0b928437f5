# A PUT just behind a new anchor got the former anchor's period

**Found by** the comparison with the [sequential reference](../reference.md).

**Cause.** The leader worked out the period, and apply filled in the PUT's calendar from settings that had changed meanwhile.

**Fix.** The command names the limit that its period belongs to, and is made again if that differs.

**Test.** `ReferenceStoriesTest.aPutBehindADueAnchorGetsThatAnchorsPeriod`.
