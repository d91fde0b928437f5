# A move to a node with a wrong clock kept a dead voter in its range

**Found by** the simulation, in seeds 20934 and 22861. A node died just as a drain began to move another replica of the same range. One clock was wrong. The range stayed a replica short, and `status` said only `degraded`. No answer was wrong.

**Cause.** A learner is not promoted while wrong clocks might gain most of its range, and a voter that has not told its time counts as wrong. The dead voter never tells it, so the move waited out its 15 minutes. A repair does not begin while a move is under way. No release had that rule.

**Fix.** Such a move is abandoned once a voter that would stay counts as dead. The repair then takes over its learner.

**A wrong guess:** that an operator's handover to the dead node held the range. Both seeds had one, but so had the ranges that were repaired.

**Cost.** An operator's move fails in that case, and must be ordered again after the repair.

**Test.** `AgreedTimeTest.aMoveToAWrongClockDoesNotKeepADeadVoterFromBeingReplaced`. It was not tried on real processes.
