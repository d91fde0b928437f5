# The first disk of a grown cluster decided keys again for good, once its node was removed or replaced

**Found by** a model, a tester of [the earlier fix](first-disk-with-old-settings.md). The replaced form was found while writing the test.

**How it showed.** A cluster grew from one node, which was later removed. Its machine was rolled back to when it was alone, and decided 24 of 24 keys again beside running peers.

**Cause.** Such a disk listens for 2 s, but nobody called it. After a replacement peers do call the address, but for another identity, so it dropped their frames.

**Fix.** The directory notes each node that has had its only replica, with its address then (`OnceAlone`). The directory's nodes call those addresses four times a second, for good, with the directory's descriptor.
A node that started without witnesses, on an earlier generation with other voters, leads nothing. If it has already gone on, it exits (`SoleReplicaCheck`).
An image of 0.4.0 has no such note. Only the oldest member can have been alone, so that one is noted, unless the directory has never changed its members.
If such an image has nodes that left, their addresses are lost, so the seeds are called too: those of a grown cluster usually name its first node.

**Not taken.**
- Calling every removed node: the list would grow with the cluster's age.
- A call to the identity rather than the address. An empty node there would take it for a sign of its own cluster, and refuse to found another.
- Calling only while the node is no member. In a large cluster a member shares only some of its old ranges with anybody, and a late call repairs only those.

**Cost.** Four small calls a second from each of the directory's nodes to each such address, of at most 8. A cluster that was founded by three or more on 0.5.0, with three replicas, has none.

**What is left.** 0.4.0 keeps no address of a node that it removed, so nobody can call one that left before the upgrade and is no seed. Its old machine then gets no message at all, which is [the run that cannot be told from a restart](first-disk-with-old-settings.md).
The case `first-disk-removed-before-upgrade` shows it. A machine that is rolled back to 0.4.0 itself runs that release's code, which does not listen.

**Test.** `OutgrownDiskTest.anOldMachineLeadsNothingWhateverHasBecomeOfItsNode`, `anOldMachineThatWasCutOffStopsOnceItIsReached` and `anImageOfTheLastReleaseTakesItsOldestMemberForOnceAlone`.
On processes, 0 of 24 keys were decided again. After growth on 0.4.0 and beside frozen peers, the old disk exited within 3 s of their return.

**Checked** by a model that did not write this. It holds once a checkpoint of 0.4.0 has dropped the address. Putting it back among the seeds is the only way to reach that machine.

**Closed in 0.6.0.** [A single cluster no longer grows](../single-or-replicated.md), and an earlier folder waits for an operator. The code above is gone, and `ClusterKindTest` replaces its tests and case.
