# A range waited for the vote of a replica that nobody would ask

**Found by** seed 910002224 of the simulation on 0.6.0.

**How it showed.** A healed cluster never finished reading the feed, because one range had no leader though all its nodes ran.

**Cause.** One voter had missed the range's split, and the leader had logged its removal. Before that was committed, the third voter came back on an old disk. An empty voter on a damaged disk leaves the vote to an empty one on a sound disk. But the candidate's log no longer had that one as a voter.

**Fix.** The damaged voter defers only to one that is a voter in every membership that it has heard of. It still needs every member's answer, and still refuses beside another damaged empty voter.

**Cost.** None.

**Tests.** `RestartRecoveryTest.aDamagedEmptyVoterVotesIfTheSoundEmptyOneIsBeingRemoved`.
