# A node that ran in bursts kept a split workspace's waits too short

**Found by** the simulation, in seed 104182 of `21438b6c` with `--lanes 0.4`.

**How it showed.** One node was dead, and another ran for 30 ms every 2 s. A split workspace's expired hold did not end, and a grant, a PUT and a read got `busy` for over a minute.

**Cause.** A range stretches its waits by the lesser of its last two exchanges with other ranges. Here a census of 2 ms and one of 2 s took turns, so the waits stayed at a second. Every step that needed two bursts was given up, and began again.

**Fix.** The waits go by the second longest of the last four exchanges, which still ignores a single pause. Switched on during that seed's stall, it ended the stall within 8 s.

**Cost.** After two slow exchanges, refusals come later until three quick ones have followed, where one was enough.

**Test.** `WaitsTest`, and `StarvedFollowerTest.aSplitWorkspaceEndsItsOverrunHoldsAndAnswersWithinThirteenRoundTrips`, whose two calls took 37 s and now take 14 s. It has not been run on real processes.
