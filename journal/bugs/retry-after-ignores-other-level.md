# `Retry-After` allowed for only one level

**Found by** a model that tested on real processes. A yearly budget was spent, and a user's rate was full. The caller was told to come back in 4 s.

**Cause.** To save reads, the server looked only at the level that the denial named: the workspace's limits, or the user's.

**Fix.** It reads both and makes one forecast. If the level that did not deny cannot be read in time, it is left out, which can only make the advice too early.

**Cost.** A denial of a call with a subject makes both reads. Beyond 8 denials a second, all of a workspace's subjects share one reading of the workspace, so a storm still causes few censuses. The time was not measured.

**Test.** `DenialWaitsTest.waitsForTheLevelThatDidNotDenyToo`.
