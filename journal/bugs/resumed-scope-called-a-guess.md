# `restore --check` called a scope's unanswered report a guess, and counted its key twice

**Cause.** An answered report and a higher unanswered one become two bills: a commit and an addition. The summary counted bills and called them keys.
The addition was dated like a record, by the caller's clock, so it might have come 500 ms before its own hold. A limit that was made in that time left the bill in doubt.

**Fix.** An addition is never earlier than its hold, and each key counts once.

**Test.** `RestoreReportsTest.aResumedScopesUnansweredReportIsNoGuessAndItsKeyCountsOnce`.
