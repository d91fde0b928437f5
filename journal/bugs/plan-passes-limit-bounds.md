# A change of plan passed the bounds on limits

**Found by** a model that read the code for bounds that can change an amount. After 40 replacements in two days, a subject's hold lost its counter.

**Cause.** Only the PUT of one limit was checked against `LimitBounds`. A change of plan, anchor or zone dropped the oldest link instead.

**Fix.** From cluster format 7, such a change is checked too, and gets `invalid` with the bound's name.

**Cost.** A change of a workspace encodes its limit set once more.

**Tests.** `aFullLimitSetTakesNoNewPlan` and `aHoldFollowsItsCounterUntilReplacementsAreRefused`, in `ManyChangesTest`.
