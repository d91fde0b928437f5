# A node was ready before it had its leader's log

**Found by** the simulation, in seed 66142442 at `e03ec6ea`.

**How it showed.** A node became ready with 4 of the 9 entries that one range had applied before it started.

**Cause.** A replica counted as current once it had recovered and knew a leader. Recovery usually waits for the best log. This one had missed a move, so it asked a node that had left and one with an old disk, and not the new voter, which then came to lead.

**Fix.** It must also have applied an entry of the current term, and so all that earlier leaders committed.

**Cost.** A node's first readiness waits for each of its ranges' leaders to commit.

**Tests.** `LyingDiskTest.aReplicaThatHasRecoveredIsNotCaughtUpUntilItHasItsNewLeadersLog`. The seed passes on its build with the fix added. It was not shown on real processes.
