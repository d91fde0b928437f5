# A copy that had run on another network erased the cluster's keys

**Found by** a model, from a limit that [identity.md](../identity.md) had recorded.

**How it showed.** Volume snapshots of three nodes were tried out under the same addresses. One of those folders then replaced a real node's. 11 of 48 acknowledged charges were gone,
though the other two nodes ran and had them, and `status` was healthy.

**Cause.** The copy had held more elections, so its logs looked the most recent, and it was elected.

**Fix.** Any quorum of recovered voters has every commit. A restarted replica that hears such a quorum, all behind what its own disk says is committed, has another history.
It never ends its recovery. The node logs that (`FoundForked`), exits, and refuses the folder from then on, since the next elections would erase the evidence. One range is enough.

**What is left.** A copy that is ahead in no range looks like an old disk. It cannot be elected over the others, but entries of the same term and index pass for the cluster's, so its replicas can differ unnoticed.
Telling it apart needs each disk to list the runs that wrote it, and a peer that was away during an old disk's repair would then condemn a sound one. That was not built.
The known-issues case `trial-folder-passes-for-old-disk` restarts all three nodes: 18 and 20 of 144 charges were gone in two runs.
Beside two running peers the folder was rebuilt and lost nothing, but 24 of 24 keys that only the trial had charged were still found once that node led (one run).

The tester "b-ident" also got past the guard by restarting a second node at the same moment: a recovering voter does not count, and the copy is elected. Counting it would let two old disks condemn a sound one.

**Test.** `VouchTest.aCopyThatDecidedOnAnotherNetworkStopsAndDoesNotStartAgain`.
