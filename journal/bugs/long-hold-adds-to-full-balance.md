# A hold across two periods added to a full rollover balance

**Found by** seed 5209 of the simulation at 6a9e7859. A limit of 178 with a rollover of 180 read 364.

**Cause.** The current period's work had lowered the balance before the hold was released.

**Fix.** The cap counts what the current period has used of the balance.

**Test.** `ReferenceStoriesTest.aHoldAcrossTwoPeriodsAddsNothingToAFullBalance`.
