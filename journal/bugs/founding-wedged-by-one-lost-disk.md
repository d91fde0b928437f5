# A founding never ended if the first seed lost its disk halfway

**Found by** a model, a tester. Nothing had been decided yet.

**How it showed.** The first seed told one of two other founders, and came back empty. All three ran, and none was ever ready.

**Cause.** Only the first seed had the plan. The founder that was told could not elect alone, and admits nobody until every range has a leader.

**Fix.** Where every founder has every range, one that was told passes its own response on. Two of three then elect, and the empty seed joins as a new member.

**What is left.** With more founders than replicas, no other founder has the whole plan. Such a founding still has to start again from empty folders.

**Test.** `BootstrapTest.aFoundingEndsThoughTheFirstSeedLosesItsDiskHalfWay`.
