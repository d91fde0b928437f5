# A restore left a meter named `comments` unbilled, and billed a released reserve

**Found by** a model, a tester of the operator's tools.

**Cause.** A log of work passed over all seven names that an import takes for notes, though the manual excepts only `notes`. And `op` `reserve` was an undocumented name for `commit`, which a later `release` does not undo.

**Fix.** A number under one of the other six names is a meter's amount, and words there are still a note. `reserve` is refused, since it does not say that work was done.

**Test.** `WorkFileTest.aNumberUnderAnotherNameForNotesIsAMeter` and `aReserveIsNoFinishedWork`.
