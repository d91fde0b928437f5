# A new leader whose clocks had leapt stamped that time

**Found by** the simulation: seed 66015324 at 59fd051b.

**How it showed.** A void was stamped 1,074 ms ahead of true time, 0.4 s after its leader's clock had been put right.

**Cause.** Both clocks of a node leapt 2,049 ms during a partition, too little to make its last ballot old. It was elected 16 ms later.
A new leader [asks first](../clocks.md#a-suspended-machine), and offers nothing. Calls waited at the `TimeGate`, but the leader's own work, such as ending
holds, did not. That entry was stored with no witness, and a range's time never goes back, so later decisions took its stamp.

**Fix.** The pipeline proposes nothing until a quorum has confirmed the leader's time once in the term.

**Cost.** A new leader's own work waits for the round trip that its calls already wait for, and for the next tick.

**Test.** `SuspendedMachineTest.aFollowerThatLeaptAheadAndIsElectedStampsNothingByThatTime` was 1,245 ms ahead without the fix. The seed passes with the
fix applied to its commit. Not staged on real processes.

**Wrong guess.** A first test leapt 2.5 s, and passed without the fix. With 1.8 s and a shorter hold it fails.

A leap [after that confirmation](small-leap-beside-far-voter.md), and one that [a notice carried](notice-spreads-leapt-time.md), were two more bugs.
