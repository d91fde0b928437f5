# A stale boot note stopped the whole cluster

**Found by** a model that tested recovery on real processes.

**How it showed.** A node moved to another machine behind the same address. After a power cut it was started on its first machine, which still had its folder and boot note. All three nodes ran, and no range ever decided.

**Cause.** The node resumed an earlier life. Its peers recalled a later one from their disks, and so did not hear it. It ignored that, since a trial's folder recalls later lives too.

**Fix.** A node believes a recalled life once it is *shunned*: for 10 s, all its peers have run and have had its history, and still none of the replicas that it shares with the teller has had a leader. Since 0.8.0 it [mostly need not wait](../lives.md#a-life-that-only-a-disk-recalls).
It then begins a later life and asks what it has missed, which is always safe.

**An option that we dropped.** Agreeing histories alone are not enough. An idle cluster agrees with a trial's folder, so both real nodes would begin to ask, and the trial's charges would count.

**Cost.** The cluster is unavailable for those 10 s. If a peer is down too, the node waits for it. Deleting its boot note has the effect of a reboot.

**Test.** `LivesTest.aStaleBootNoteGivesWayToALifeThatOnlyRebootedPeersRecall`.
