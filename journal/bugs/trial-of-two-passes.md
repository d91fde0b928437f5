# A folder from a trial of two nodes of three was taken for the newest disk

**Found by** a model, a tester of the fixes.

**How it showed.** The folder's real node had never run again, and it restarted together with the other two. In two runs 13 and 11 of 24 charges were gone, and as many keys of the trial counted.

**Cause.** A fork counted only if a quorum outranked the folder. The node that was not in the trial does not, so the one accuser was dropped. In a range of two no quorum ever does.

**Fix.** Showing a fork is now apart from deciding who lost it (`ForkWatch`). The trial and the cluster each needed a quorum, which leaves two signs:

- The folder remembers runs that half of some range's voters lack.
- Some voter was in both quorums, and has gone another way than the other side remembers. That may be the folder itself, and it may have left a run early instead of missing one (`BRANCHED`).

With both, the node does not recover with that peer, its *rival*. It exits only if a quorum outranks it, as before. Otherwise `status` names both folders and advises no vouch.
A rival is weighed again at each word, so putting the right folder back ends the wait.

A partner from the trial that has not run since takes itself for an old disk, and then says that it had the run. So the folder stores who lacked one (log record 15).
A word now carries all the remembered runs: with only the last, a real node that had restarted after the trial made the folder look merely old.

| Not taken | Why not |
|---|---|
| Let the third node break the tie by what it remembers of the other two | It takes new marks from both as soon as they speak, so it would back both, and the real folder would be refused too |
| Exit on a lone accuser | The real folder sees the same of the trial's, and `status` would then advise a vouch for the wrong one |

**Fixes that failed at first.** 6 of 1,200 simulation seeds stalled with false rivals, all after bit rot. A damaged disk had sent its older stamp, its peers had replaced their memory with that,
and it restarted before it had noted what it lost. It then seemed to have bypassed its own runs. A peer's memory now never goes back (`DiskMark.then`).

One more seed put an older copy in a disk's place, and later the disk itself. Its last stamp had reached no peer, so it seemed to have gone on beyond the point where the copy took over.
Only a stamp that a peer has echoed now counts for that (log record 16).

**Cost.** Each word has up to 32 stamps of about 20 bytes. If the trial's partner had been down since the copy, it counts as an old disk, and the range may need a salvage once the trial's folder is gone.
A busy node writes one more small record a second.

**Test.** `TrialFolderTest`, from `afterATrialOfTwoItWaitsThoughNoQuorumOutranksIt` on; `DiagnosisTest.noVouchIsAdvisedForAFolderThatMayHaveRunInATrial`; the model `trial.pml`.
The case passes on processes once it stops the node as `status` says. The simulation has no trial, and shows only false verdicts.
