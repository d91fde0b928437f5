# Honest folders were taken for a trial's

**Found by** the simulation: 8 of 15,000 seeds from 66,110,000. A model traced two. None lost or miscounted a charge; ranges waited for "a choice between the folders".
It came with [the fix for trials of two](trial-of-two-passes.md).

| Seed | Cause | Fix | Why no trial gets past it |
|---|---|---|---|
| 66111066 | A copy that remembered no peer stamped a commit before any had answered, so a later copy seemed to have bypassed that run | Stamp nothing until a peer has answered | The stamp is only put off, and no peer was told of one before it had answered |
| 66112860 | A damaged disk lost its list of runs, and was excused only what one peer remembered. Another returned with 2 s more | Such a disk's new list begins at its first stamp, and it has bypassed nothing before that | It still says that it lacks the run. A damaged replica recovers only beside a sound majority, so some sound voter was in both histories |

A run's later stamps also begin after whatever a late witness has excused. With these three changes alone all eight seeds pass.

**What was left.** An old copy went on while the only peer that saw its lost run was down. [A later fix](honest-disks-wait-as-rivals.md) covers most of that.

**Test.** `TrialFolderTest`, from `aCopyThatRanBeforeAnyPeerAnsweredMakesNoLaterCopyAFork` on.
