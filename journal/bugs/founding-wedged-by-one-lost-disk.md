# A founding never ended if the first seed lost its disk halfway

**Found by** a model, a tester. Nothing had been decided yet.

**How it showed.** The first seed told one of two other founders, and came back empty. All three ran, and none was ever ready.

**Cause.** Only the first seed had the plan. The founder that was told could not elect alone, and admits nobody until every range has a leader.

**Fix.** Where every founder has every range, one that was told passes its own response on. Two of three then elect, and the empty seed joins as a new member.

**Second fix.** With more founders than replicas, no founder's response is another's. So the seeds take copies of the whole plan with their applications, and each then answers founders from its copy.
The first seed tells nobody until another seed has admitted it, which shows that the copy is durable. If it comes back empty it takes a copy too, for the founders that ask only it.

**Cost.** Such a founding takes one or two more rounds of applications, or 10 s more if every other seed falls silent just then.

**What is left.** If there is no other seed, or none has answered for those 10 s, the plan has one copy. A founding that loses it halfway must start again from empty folders; nothing has been decided by then.
The case `large-founding-loses-first-disk` now shows that.

**Not taken.** The plan in every response: for 2,550 founders the first seed would send each of them all 2,550 members. Waiting for the copy for ever: a dead seed, or one of 0.4.0, would stop the founding.

**Test.** `BootstrapTest.aFoundingEndsThoughTheFirstSeedLosesItsDiskHalfWay`, `soDoesOneWithMoreFoundersThanReplicas` and `aFoundingEndsThoughTheOtherSeedFallsSilentBeforeItHasThePlan`.

**Closed in 0.6.0.** [A majority of the founders store the plan](../founding.md). The case is now `BootstrapTest.aFoundingEndsWheneverItsOnlySeedLosesItsDisk`.
