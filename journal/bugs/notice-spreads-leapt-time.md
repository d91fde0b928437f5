# A notice carried a leapt time to ranges whose clocks were right

**Found by** a model, by reading, and shown on real processes by another, a tester.

**How it showed.** Both clocks of home's leader leapt 1.9 s during a census. Its own entries were refused, but the other ranges of the workspace stamped charges 1,843 ms ahead.

**Cause.** A `Notice` carried its sender's clock, and the holder made that the least of its stamps. The holder's offers carry its own clock, so its witnesses saw nothing wrong.

**Fix.** Only a time that some range has logged is passed on, as a `Report` always did. The other times between ranges were read too: a claim's expiry is logged,
and a `waitingSinceMs` that is ahead only makes work wait.

**Cost.** None measured. A holder whose clock is behind home's enters a new period by its own clock, or with home's first entry in it.

**Test.** `LeapingLeaderTest.aCensusCarriesThatTimeToNoOtherRange`.
