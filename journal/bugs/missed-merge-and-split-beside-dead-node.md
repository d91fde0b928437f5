# A node that missed a merge and a split could not stand in for a dead one

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A node died between a seal and its merge, and the range was split again. After its restart beside a dead peer, 47 of 100 keys got `moving` for good.

**Cause.** An empty replica may vote at once if its group is newer than anything that this node could have forgotten. The node noted that only for positions that the parent had before its snapshot, and not for those that it had absorbed and given off meanwhile.

**Fix.** When a snapshot skips a merge, the sealed neighbour's positions count too, if neither replica can have forgotten a split. A node can miss only one merge, since a seal needs every voter.

**Cost.** None.

**Tests.** `AbsorptionTest.aVoterThatMissedTheMergeAndASplitStandsInForOneThatDies`. Its first version killed the node without a boot note, and then the wait is right.
