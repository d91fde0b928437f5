# A clean restart beside a dead node needs a vouch if the other node is far

**Open.** No fix has been tried.

**Found by** a model, a tester of the fixes. It showed in 3 runs of 3 at 1.5 s, and not at 700 ms. The vouch works, and loses nothing.

**Cause,** from reading. `CleanShutdown` waits a fixed second for its seals.

**To try.** Derive the wait from the round trip, within the 9 s that a stop may take.

**Test.** The case `no-seal-from-far-holder`, which is expected to fail.
