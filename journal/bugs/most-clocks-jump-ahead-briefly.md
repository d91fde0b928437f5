# A brief step of most clocks ended holds and stopped periods

**Found by** a model, the tester "time".

**How it showed.** Two clocks of three went 50 minutes ahead for 12 s. Holds of 30 minutes expired, and stamps stayed 50 minutes ahead.

**Cause.** A node whose own clock stepped forgot its time, and took the next majority's at once. Nodes told each other only their time of day, so a
step looked like a sleep.

**Fix.** Nodes also tell the time that their monotonic clocks have carried. A [step of most clocks](../clocks.md#steps-of-most-clocks) must last as
long as it is large, ten minutes at most.

**Not taken.** Never following a step: a cluster that really slept would then always need an operator. So a false step that lasts over ten minutes is
still followed.

**Cost.** If every clock steps, or the whole cluster slept, requests are refused for that wait. That includes a cluster of one.

**Test.** `AgreedTimeTest`: `aBriefStepOfMostClocksChangesNothingEvenForANodeThatRestarts` and
`aStepOfEveryClockIsFollowedOnceItHasLastedAsLongAsItIsLarge`.
