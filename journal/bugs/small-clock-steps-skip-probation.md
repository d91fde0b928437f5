# Small steps of the clock skipped the probation

**Found by** a model, the tester "leads".

**How it showed.** Two clocks of three stepped 25 minutes ahead five times within a minute. Keys of 23 hours were charged again.

**Cause.** `Retention` compared each reading with the one before, and only a step of over 30 minutes began the probation.

**Fix.** Records expire by the earliest time that any reading of the last ten minutes leads to, so there is no threshold. And the agreed time no
longer follows such steps so soon.

**Cost.** None.

**Test.** `RetentionTest.smallStepsOfTheClockDoNotAddUpToForgetting`.
