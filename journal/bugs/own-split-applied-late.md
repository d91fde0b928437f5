# A leader that applied its own split late waited for a dead node

**Found by** the simulation, in 1 of 400 seeds that were all given a far voter beside a dead one.

**How it showed.** A far leader proposed a split, and the other two committed it. One of them died. The new range then had two running voters and no leader, for good.

**Cause.** The proposer had an empty replica of the child before it applied the split. A child that fills an empty replica skips recovery if it is new,
but only a follower's was taken for new. The proposer's began as after a restart, and had to hear from every member.

**Fix.** Any child that is younger than the node's run skips it.

**Cost.** None.

**Test.** `SplitTest.aLeaderThatAppliesItsOwnSplitLateStillStandsInForAVoterThatDies`. It was not staged on real processes.
