# The first disk of a grown cluster decided keys again, if its node had no seeds

**Found by** a model that read the changelog of 0.4.0, and shown on three processes.

**How it showed.** A cluster grew from one node, which was later started without `seeds`. Its disk from when it was alone was put back, beside both running peers.
It was ready at once, and decided 2 of 24 keys again before a peer reached it.

**Cause.** That disk knows no other node, so only the settings can name a witness. The manual asked for the seeds to be kept, and nothing checked. A cluster that grew under 0.3.0 never needed them.

**Fix.** A node that founded its cluster alone, and has peers now, does not start unless its seeds name another address. The error has the setting to use.
Its `charter` file says how it was founded, so this holds for folders of earlier releases too.

**Not taken.** The same demand on every member: founders that share one seed would no longer start, and none of them has a disk from when it was alone.

**What remains.**

- An old disk that comes back [with its old settings](first-disk-with-old-settings.md).
- The check does not cover a seed that is another name for the node itself. There the runbook's advice stands alone. It was not tried on processes.
- Nodes of 0.3.0 believe any copy of a folder. That is their code, and the upgrade to 0.5.0 is from 0.4.0 or with all nodes stopped.

[A later fix](old-disk-of-regrown-cluster.md) covers a cluster that shrank to one node and grew again.

Setting that up showed [another stall](survivor-waits-for-removed-node.md).

**Cost.** Such a node that had lost its seeds needs them back before it is upgraded.

**Test.** `SeedsAfterGrowthTest`.

**Closed in 0.6.0.** [A single cluster no longer grows](../single-or-replicated.md), and an earlier folder waits for an operator. The code above is gone, and `ClusterKindTest` replaces its tests and case.
