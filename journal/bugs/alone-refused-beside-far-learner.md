# `vouch --alone` is refused if the learner is far

**Open.** No fix has been tried.

**Found by** a model, a tester of the fixes. With the learner 1.5 s away, 20 tries of 20 were refused while `status` advised them. 700 ms passes.

**Cause,** from reading. `ForcedReconfiguration.begin` waits a fixed 16 ticks, and each try asks a new question, so late answers never count.

**To try.** Derive that wait from the round trip, and those of `PairArbiter` and `VouchCommand` with it.

**Test.** The case `alone-refused-beside-far-learner`, which is expected to fail.
