# Beside a dead node, a fast clock won

**Found by** a model, the tester "time".

**How it showed.** With one node down, the node with the right clock gave its ranges to one that ran 8% fast. Holds ended early, and the next minute
was spent.

**Cause.** With no majority a node kept its time for ever, unless a peer was ahead. So the later time won every tie.

**Fix.** By [the one rule](../clocks.md#the-rule), a tie has no time, and `status` says so.

**Not taken.** Counting only times of day: a dead node and a clock that was merely set would then be a tie too. Their carried times still agree.

**Cost.** Two nodes whose monotonic clocks have drifted 500 ms apart refuse until the third returns, or a time of day is put right.

**Test.** `AgreedTimeTest.aFastClockBesideADeadNodeIsATieThatLastsUntilTheThirdReturns`, and the simulation's `FAST_CLOCK`.
