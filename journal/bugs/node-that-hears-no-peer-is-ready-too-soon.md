# A node that heard no peer was ready before it had its ranges

**Found by** the simulation, in seed 961000401 of `c55854e69`. A model that reviewed 0.8.0 wrote the fix.

**How it showed.** A node had missed a split, and was cut off from its peers as it started. It said that it was ready, so a rolling restart could stop the next node too soon.

**Cause.** When no peer answered, `MissingReplicas` believed a directory that was behind.

**Fix.** A returning node that has no ranges, and has heard none of the peers that it asked, stays unsure.

**Cost.** Such a node is unready until one peer answers.

**Left.** A witness that is down may have replicas of which the directory has not heard. To close that, a replica would have to be listed before it votes.

**Test.** `ReadinessTest.soDoesOneThatHearsNoPeerAtAll`, which was expected to fail.
