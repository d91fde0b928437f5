# A restore guessed the order of two overrides

**Found by** reading the code.

**How it showed.** Two overrides of one subject, logged within the clock's error of each other, could leave the wrong size.

**Cause.** An override has no version, so only the log's times ordered them.

**Fix.** The restore names that limit.

**Cost.** Such a restore needs `--accept-guesses`, or a log without the earlier line.

**Tests.** `RestoreSubjectsTest.twoOverridesThatRacedAreNamed`.
