# Java's `close` could log work under one key and bill it under another

**Found by** a model, a tester of the fixes, by reading. Shown with a scripted node.

**Cause.** When `close` ran out of time, the work behind an unanswered commit was logged under the key that it takes if that commit is lost. If the commit got through, the work took another key, and making the logged bill again charged twice.

**Fix.** The log fixes the key, as a read of the scope's lines does.

**Test.** `ScopeLinesTest.workThatIsLoggedAsOwedIsBilledUnderThatKey`.
