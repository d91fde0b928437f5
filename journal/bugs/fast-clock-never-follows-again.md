# A fast clock never followed its peers again

**Found by** a model, the tester "time".

**How it showed.** A node that ran 20% fast got 500 ms ahead during another's restart, and went on gaining beside two right clocks.

**Cause.** It waited for the same offset to be proposed for 5 s, which a fast monotonic clock never sees.

**Fix.** By [the one rule](../clocks.md#the-rule), a node follows at once a time that its peers have kept. The wait that remains, for a step of most
clocks, compares each count with the last.

**Cost.** None.

**Test.** `AgreedTimeTest.aFastClockBesideADeadNodeIsATieThatLastsUntilTheThirdReturns`, and the simulation's `FAST_CLOCK`.
