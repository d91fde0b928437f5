# `vouch` elected a leader that lacked what a running learner had

**Found by** a model, the tester "leads".

**How it showed.** During a move one voter was lost and another came back on an old copy. After the `vouch` that `status` printed, 10 of 10 charges were gone,
though the learner had them. It was then promoted, and the replicas disagreed.

**Cause.** Recovery took only voters' logs as its bar, since a learner's tail may be a deposed leader's and no voter would ever match it. `vouch --alone` ignored a learner's log too.

**Fix.** From format 5 a report names the sender's last committed entry. Every later leader has that, whoever reports it, so it is part of the bar.
`vouch` and `vouch --alone` are refused while it is beyond the remaining voters' logs, and `status` says to start the dead node or salvage.
This holds after the learner's own restart, when [what it had seen of the disk](vouch-for-old-disk.md) is forgotten.

**Not taken.** Electing the learner. It needs a change of members that no quorum can commit; a salvage takes its log anyway.

**Test.** `LostVoterTest.nobodyGivesUpOnAVoterWhileALearnerKnowsOfCommitsThatTheRestLack`, `aVouchThatComesBeforeTheLearnersAnswerElectsNobody`
and `anOldDiskDoesNotGoOnAloneBesideALearnerThatKnowsOfMore`.
