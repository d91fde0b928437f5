# In a cluster of two, a left-behind original took its place back with no vouch

**Found by** a model that tested the fixes of moves. Release 0.4.0 has the fault too.

**How it showed.** The node without the directory moved, acknowledged charges, and was down for a few seconds. Its old folder, started at the old
address, was ready after 2 s and decided 7 of 24 keys again. The node that had moved was refused from then on.

**Cause.** A displaced original is judged by its peers, each for the directory and the groups that it shares with it. Nobody shares an only replica,
so nobody saw that the successor was not outvoted. The peer took the old address back, and then testified for the old disk.

**Fix.** A displaced node with an only replica says in its roll call that it needs a `vouch`, and its peers refuse it until then. They keep the successor's
address, so that node can return. Holding back only the original's replicas was not tried: the successor would still be locked out.

**Cost.** One more field in the roll call, which a peer of 0.4.0 ignores. A folder that had an only replica needs the `vouch` even if the cluster has grown since.

**Test.** `MovedFoldersTest.anOriginalWithAnOnlyReplicaReturnsOnlyOnAVouch`.
