# `status` can miss a stalled range while all nodes run

**Found by** the simulation, in [four seeds](../last-seeds.md). `status` said `degraded` and counted the ranges as under-replicated, but not as unavailable.

## Only a follower has the range

A split's leader restarted with a disk from before the split, and the third voter had not applied it. Neither has a replica to report on, so `HealthCheck` counts them as a majority.

**Failed attempt.** Count the range if its listed leader does not name it, and a voter has no leader in that term or a later one. Its three seeds then passed, so the ranges recover.
But `GrowthReportTest` saw an outage reported while nodes joined.

**Fix.** The reports are of different ages, so no rule over them is exact. When one says that a range has no leader, the directory now asks its voters before it answers `status` (`LeaderInquiry`), and counts the range if none of them knows one. That costs one round trip, 200 ms at most, and only while such a report stands.

**Test.** `DiagnosisTest.soIsOneThatOnlyAFollowerStillHasThoughAllRun`, and the simulation's check of `status`. Two attempts to stage the case on a whole cluster failed to: the old disk's node got an empty replica, which reports for itself.

## A new leader commits nothing

A leader counts as stalled after 3 s or twice its election's length, up to 8 s. Here the election took 2.1 s, and then a needed follower's disk was full.

**Fix.** `LeaderState.isStalled` gives only 3 s to a leader that does not serve yet.

**Test.** `ElectionTest.aLongElectionDoesNotHideThatItsWinnerCommitsNothing`.
