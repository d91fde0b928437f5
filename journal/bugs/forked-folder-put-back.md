# A copy that had run on another network erased the cluster's keys

**Found by** a model, from a limit that [identity.md](../identity.md) had recorded.

**How it showed.** Volume snapshots of three nodes were tried out under the same addresses. One of those folders then replaced a real node's. 11 of 48 acknowledged charges were gone,
though the other two nodes ran and had them, and `status` was healthy.

**Cause.** The copy had held more elections, so its logs looked the most recent, and it was elected.

**Fix.** Any quorum of recovered voters has every commit. A restarted replica that hears such a quorum, all behind what its own disk says is committed, has another history.
It never ends its recovery. The node logs that (`FoundForked`), exits, and refuses the folder from then on, since the next elections would erase the evidence. One range is enough.

**What it left.** A copy that was ahead in no range, or that restarted together with a second node, got past it. [A later fix](trial-folder-passes-for-old-disk.md) finds those.

**Test.** `VouchTest.aCopyThatDecidedOnAnotherNetworkStopsAndDoesNotStartAgain`.

**Since 0.6.0,** [histories are compared exactly](../histories.md), and the stamps are gone. Such a folder now waits, and does not exit.
