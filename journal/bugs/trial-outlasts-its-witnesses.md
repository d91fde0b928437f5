# A trial's folder passed once nobody could speak of its partners

**Found by** models: a tester, and one that staged a case which [an earlier entry](trial-folder-passes-for-old-disk.md) had called impossible to fix.

| Since the trial | Cause | Fix |
|---|---|---|
| The partner was restored from a snapshot, and the third node replaced. Or the partner restarted 34 times, and was replaced | A fork needed a sign about the partner, and that was excused or forgotten | A peer that knew this node on another branch is a rival until some peer knows this disk's last echoed run |
| Both peers were replaced | The heirs were no voters in the folder's own ranges, so their hearsay counted only after it had recovered | An outsider's hearsay counts for every range, and a disk with stamps recovers with no stranger before its word |
| The same, after restarts | The heirs knew only the runs that they had met | A node gives a new peer its last 32 runs, back to the last that it lost |

In each case the folder recovered, and kept the trial's keys. It now waits or exits.
A node also no longer sends a stamp of an earlier run, which would have taught its peers the trial's.

**Cost.** A node that has restarted needs one exchange of words with a new peer before a replica recovers with it.
An honest disk waits if it was set aside, an older copy ran unnoticed in its place, and all that knew its own last run are gone.

**What is left (open).**

| Case | Why |
|---|---|
| No node that runs keeps a stamp from the time of the trial: all its peers were replaced, after over 32 restarts of each node | The folder's stamps then relate to the cluster's as an honest old copy's do. Any bounded list has such an end. Refusing both would stall old disks. Rebuilding every old disk from nothing, key records included, would close it, and was not built |
| No voter of the range has its real folder | Swap the names "trial" and "cluster": the voters have the same bytes and get the same messages, and must go on. No fix is possible among them. A node outside the range may know better, but waiting for one would stop ranges that have all their voters |

**Test.** `TrialFolderTest.itIsKeptOutOnceAllItsPeersHaveBeenReplaced` and `itWaitsIfNoPeerKnowsItsBranchThoughNoneCanSpeakOfItsPartner`.
`expectedToFailItIsKeptOutOnceAllThatRememberItsTimeAreGone` shows what is left.

**Since 0.6.0,** [histories are compared exactly](../histories.md), and the stamps are gone. The first open case is closed.
