# A clean restart beside a dead node needed a vouch if the other node was far

Since 0.6.0 there are no seals, nor their tests; see [the boot note](../boot-note.md).

**Found by** a model, a tester of the fixes.

**How it showed.** In 3 runs of 3 at a delay of 1.5 s, and not at 700 ms. The vouch worked, and lost nothing.

**Cause.** `CleanShutdown` waited a fixed second for its seals.

**Fix.** The wait stretches with the measured round trip to the farthest voter, as calls between nodes do, up to 4.5 s.

**Cost.** A stop may take 13 s beside a far node or a hung disk, where it took 9.

**Test.** `CleanRestartTest.theStopWaitsForAFarHolder`.
