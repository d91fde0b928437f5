# `vouch --alone` was refused if the learner was far

**Found by** a model, a tester of the fixes. With the learner 1.5 s away, 20 tries of 20 were refused while `status` advised them. 700 ms passed.

**Cause.** `ForcedReconfiguration` listened for a fixed 16 ticks, and each try asked a new question, so late answers never counted. Behind that, the command
allowed 3 s for everything, and only stretched that by the link to the survivor.

**Fix.** Both waits come from `RpcEndpoint.stretch`, by the farthest member that answers. The arbiter's call to the directory got [its own fix](no-admin-change-beside-far-voter.md).

**Cost.** None among near nodes. Beside a far one it listens for one and a half round trips.

**Test.** `VouchingTest.oneOfAPairGoesOnAloneBesideAFarLearnerWhicheverOfThemIsAsked`.
