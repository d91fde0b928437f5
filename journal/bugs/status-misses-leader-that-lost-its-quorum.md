# `status` missed a leader that had lost its quorum after a long election

**Found by** the simulation, in seed 89 at `259ded53`.

**How it showed.** A range decided nothing for over 5 s, and `status` counted no unavailable range.

**Cause.** After a `vouch`, a range's only voter began to promote its learner, whose node then died. The directory still listed one voter, which was running. A long election had raised the leader's patience to several seconds, and it called itself stalled only after that time.

**Fix.** A leader gets that longer time only while it hears its quorum.

**Wrong guess.** I first suspected the new mark of a possible loss, since the range had just been vouched for. Its term showed that no mark had been made.

**Cost.** None.

**Tests.** `ElectionTest.norThatItsWinnerHasLostItsQuorumAgain`. The seed passes on its own build with the fix added. It was not shown on real processes.
