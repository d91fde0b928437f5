# A denial was told too seldom, or twice

**Found by** a model that read the code, and by the comparison with the reference.

**How it showed.** An hourly limit sent no `first_denial` while a monthly one was full too. A limit that was replaced and came back in one period told its old denial again under a new id.

**Cause.** Only the limit that the answer names noted the denial. And a returning limit took over its predecessor's armed state, beside its own old count of denials.

**Fix.** Every limit with alerts that is known to lack room notes the denial. A returning limit keeps what it has told.

**Cost.** A denial judges each other limit with alerts once more.

**Tests.** `AlertsFromStateTest.aLimitTellsADenialThatNamesAnother`, and the stories in `AlertsAgainstReferenceTest`. [The design](../alerts-from-state.md) has the options.
