# The first disk of a grown cluster decides keys again if it comes back with its old settings

**Narrowed in 0.5.0, and closed in 0.6.0 by giving up growth in place.**

**Found by** a model, in what [an earlier fix](first-disk-without-seeds.md) had left.

**How it showed.** A cluster grew from one node. That node came back with its disk and its settings from when it was alone, as when a whole machine is rolled back. It was ready at once, and decided keys again until a peer reached it. Beside running peers that was 13 to 24 of 24 keys, in 3 runs of 4.

**Cause.** Nothing on the machine names another node.

**Fix.** Members call a peer that is down several times a second. So a restarted node without witnesses now listens for 2 s before it leads, and takes each member that calls for a witness (`SoleReplicaCheck`).
It then finds out that it is old, and is rebuilt.

**Cost.** A cluster of one is ready 2 s later after each restart.

[A later fix](first-disk-of-removed-node.md) covers a node that has been removed or replaced.

**Why the rest cannot be fixed.** It is left if all peers are down, frozen or cut off for those 2 s. Take two runs.

1. A lone node is stopped, and started again.
2. It is stopped, its machine is copied, and the cluster grows and decides. The copy is started, and nothing from a peer reaches it.

In both the node has the same folder, settings and clock, and gets the same calls from callers: a plain HTTP call has nothing about the cluster's members. So it acts alike in both.
In the first it must decide without an operator, and in the second it must not decide. Listening for longer only moves the bound, since a cut can last longer still.

| Way out | What it gives up |
|---|---|
| A lone node needs a `vouch` at each restart | The first run: a single node would no longer restart unaided |
| A cluster of one never grows | Growth |
| A mark outside the folder and the settings | Nothing on the machine outlasts its rollback, and there is no service outside the cluster |
| Callers show the newest membership that they have seen | It helps only those that have spoken to the grown cluster, and no plain HTTP caller |

**Test.** `OutgrownDiskTest.anOldDiskWithItsOldSettingsLeadsNothingBesideRunningPeers`. The case `first-disk-with-old-settings` freezes the peers, and is expected to fail.

**Checked** by a model that did not write this. It holds: both runs give the node the same disk, settings and inputs.

**Closed in 0.6.0.** [A single cluster no longer grows](../single-or-replicated.md), and an earlier folder waits for an operator. The code above is gone, and `ClusterKindTest` replaces its tests and case.
