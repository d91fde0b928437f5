# A trial's folder passed once the trial's other node could not speak

**Found by** models that tried to break [the fix for trials of two](trial-of-two-passes.md).

**How it showed.** Two of three folders ran as a trial, and one of them was put back. On real processes:

| Meanwhile | Before | Now |
|---|---|---|
| The other node of the trial got an empty disk | 18 of 72 confirmed keys gone, 11 of 24 keys of the trial charged | The folder exits; none gone, none charged |
| That node was lost, and the operator vouched | 6 and 8 of 24 gone | The range waits, and `status` advises no vouch |
| All three were in a trial of 34 starts, and the cluster was down | 20 of 24 gone | The range waits |

**Cause.** Only a partner in the trial could say that it lacks a run which the folder remembers. One that was lost or replaced said nothing, and one that had been rebuilt was excused the run.
The rivals were then dropped, and the trial's key records outlived the snapshots.

**Fix.** After a start a node also asks each peer what it remembers of third nodes, and recovers with it only after the answer (`Hearsay`). The runs of one history never overlap.

| The peer never heard of a third node's last run, and | So |
|---|---|
| Saw that node in another run meanwhile, or knew this node on another branch | It is a rival, unless that node answers and has the run |
| Last saw that voter before all the 32 runs that this disk keeps | The same, since the place of a fork may be forgotten |
| Knew this node on another branch, and a quorum outranks the folder | The folder exits, whatever that node says |

A node keeps the stamps of 32 former peers. Once it has stamped without one, they are only for others to compare with.
A backup is no longer read from a replica that still waits for its peers: a trial's folder follows the leader, and so had the barrier's index. `WaitingReplicaBackupTest` shows it.
An old disk now says that it lacks a run before it excuses itself; its first answer could come after that.

**Fixes that failed.** The simulation has no trial, so its failures are false verdicts. It ran with disk, move and crash faults only.

| Tried | What happened |
|---|---|
| Hold a former peer's stamps against it for good | 2 of 1,200 seeds: a drained node's old disk asks no former peer what it has lost |
| Exit if one peer knew another branch and a quorum outranks the folder | 2 of 1,500 seeds condemned a disk that was rolled back twice. The peer must now also have missed a run |
| Weigh any peer's hearsay | 2 of 1,500 seeds stalled over a third node's old disk. A peer that knows this disk's last run, or is merely older, is no longer heeded |
| Take marks from a former peer that denies its run | After one restart they had replaced the evidence |
| Count only third nodes as partners | The model `trial.pml` let a trial of three of five through, with one partner lost |

Dropping the key records at a rival's snapshot was not built: a trial's folder that is not behind gets no snapshot.

**Cost.** A restart waits for up to one more word, 150 ms. Until then, and beside a rival, words carry the stamps of up to 64 nodes.
`status` also names the nodes that only remember the other history. After a trial of over 30 starts the real disks count as old, so the range needs a salvage.

**Test.** `TrialFolderTest`, from `itWaitsOnceItsPartnerInTheTrialHasBeenReplaced` to `aVouchDoesNotOutweighWhatAPeerRemembersOfTheLostNode`.
