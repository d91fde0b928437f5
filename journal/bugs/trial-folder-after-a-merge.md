# A trial's folder passed once its ranges had been merged away

**Found by** seed 72035675 at `212d156e`.

A folder that had run in a copy of the cluster was put back. Its peers found that they had another history of its one range, and kept it out. Then they merged that range into a neighbour.
At its next start no peer had anything to compare. It dropped its replica, took a new one over the trial's key records, and became ready.

**Fix.** There are two rules.

- A range keeps the signatures of the ranges that it has absorbed (`AbsorbedSignatures`). A split gives each to the piece where its range began. Whoever owns a vanished range's first position can thus judge a replica of it, and also a replica of a range that only a trial made.
- A replica from the disk is dropped only once some peer has *confirmed* its last commit. Until now it was enough that half of the voters did not object, which those with nothing to compare never do.

A sealed replica is not judged in this way. What lingers of an absorbed range can still elect a leader, whose real signature the merge never saw.

| Option | Why not |
|---|---|
| Forget the records of a replica that is dropped without a comparison. This was our first idea | An honest node that restarts between a seal and its merge has such a replica, and its records may be the last sound copy. It would also have to rewrite files before it could take a snapshot, which a full disk prevents |
| Keep the signatures in the tombstones of the range's last voters | They are lost once those nodes are replaced |
| Have every node store a signature of the directory, which never merges | It misses a trial without the directory, and makes each drop wait for the directory |
| Keep one set of signers, inherited by all children | We took a signer for a node's run, as the manual says. It is a replica's run, so the set would grow with each merge and be copied at each split |
| Make a rivalry last until the rival restarts | This was built first, and stays. It covers only the first start |

**Cost.** A signature takes 34 bytes in checkpoints and snapshots, and a range keeps 1,024. A question after a restart has about 42 more bytes for each replica. Nothing was timed.

**What is left.** A range that has had to forget signatures accuses no replica from before them.

**Tests.** `HistoryCheckTest.itIsKeptOutOnceItsOnlyRangeHasBeenMergedAway`, the test after it, and `AbsorbedSignaturesTest`. The planted bug is `merge-clears-a-trial`.
In 250 seeds with few other faults, 30 put a trial's folder back, and none failed. The seed itself was not replayed with the fix, and nothing was shown on real processes.

Seed 72034984 at `0c435c76` was another leftover of a trial: a new node had heard of a settings version that no real node had, and waited for it for ever. It now waits only for the version that the directory names.
