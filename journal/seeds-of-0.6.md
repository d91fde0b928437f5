# The failing seeds of the new recovery rules

New seeds ran on each build from the hour in which the four rules were finished. A seed replays only on its build, so each fix has a test of its own.

## A learner kept its node ready

Seed 66173594 at `7a4aac2c`. A node's last range had lost its leader, but its learner there still named one.

The first guess was a lost message, since a leader that steps down wakes its sleepers only once. That was wrong: a leaderless replica calls its members again and again.
The trace showed the learner among the leader's members, because a view has the applied membership. Printing the logged one showed that the leader had proposed the learner's removal, and then lost its majority.
So the learner was too far out to be called, and not far enough out to be told of its removal. It slept on that node's pulses. A removed voter would have done the same.

A replica now calls the members of both its latest and its settled membership. Test: `SleepTest.aLearnerWhoseRemovalIsNeverCommittedLearnsThatItsLeaderHasSteppedDown`.

## `status` missed a child that was never listed

Seed 70020528 at `eaedc0e4`. One voter had two children of a split, and its peers had come back on a damaged and an old disk.
The directory [asks the voters](bugs/status-misses-stalled-ranges.md) of a range that is reported to have no leader, but took those voters from its own list. A child is listed by its first leader, and these had never had one.

The first guess was that a silent voter had cleared the doubt. All three had answered, about other ranges. The voters now come from the report's descriptor too. Test: `DiagnosisTest.theVotersOfAChildThatWasNeverListedAreAskedToo`.
