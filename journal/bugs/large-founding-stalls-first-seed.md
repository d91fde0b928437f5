# 2,550 founders that started together did not form a cluster

**Found by** a model, on 850 machines of one core with 0.3.0. The first seed founded after 76 s, and then went silent. Both samples of its decision thread were in `BootstrapPlan.responseFor`.

**Cause.** Each application, and each repeat of one, placed the replicas of 100 ranges anew and walked all founders twice, on that thread.

**Fix.** The worker that saves the plan places each range once, and makes every founder's response. An application only looks its own up. A test that does all this for 2,550 founders takes 0.2 s.

**What has not been shown.** No such fleet has run since. `LargeBootstrapTest -Dnodes=2550 -DhandshakeMillis=20` formed in 60 s before the fix, and in 91 s with a third as founders, but it charges nothing for a node's own work.

**Cost.** The first seed keeps the responses for as long as it runs.

**Test.** `BootstrapPlanTest.eachRangeOfALargeFoundingIsWorkedOutOnceForAllItsVoters`.
