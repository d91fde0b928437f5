# A member that had missed the growth confirmed an old disk

**Found by** a model, the tester "identity", at 0.4.0.

**How it showed.** A founder came back on its disk from when it was alone. The only member that answered had been down while the ranges grew. 24 of 24 keys were decided twice.

**Cause.** `SoleReplicaCheck` took one member's answer for enough.

**Fix.** All witnesses must answer: the nodes that the disk remembers, and the seeds that it has not served with, which the node file now lists. A lone node notes its seeds before it admits anybody, so for a disk that lists none, any member is proof of age. Such proof now holds for the whole disk, and refuses every vouch.

**Not taken.** Waiting for all seeds at every start: a seed that was removed long ago would stop each restart of a pair.

**What remains.** A disk from when there were two nodes, whose one witness missed the growth, and whose seeds name none of the later nodes, sees just what it would see after a power cut of the pair.

**Cost.** With one replica, a restart beside any dead witness (up to eight) needs a vouch, and so does one with a new seed that is silent. The node file has a new field, which 0.4.0 ignores.

**Test.** `OutgrownDiskTest.aMemberThatMissedTheGrowthConfirmsNothing`.

**Checked** by a model that did not write this. What remains cannot be fixed while the later nodes are out of reach, if a pair is to restart unaided. The case `old-disk-of-grown-pair` decided 24 of 24 keys again in three runs, and none with seeds that name the later nodes.
Beside running peers it decided none again, in two runs. In the one run that woke the frozen peers, the old disk then exited, and they had every first decision.

**Closed in 0.6.0.** [A single cluster no longer grows](../single-or-replicated.md), and an earlier folder waits for an operator. The code above is gone, and `ClusterKindTest` replaces its tests and case.
