# A damaged node on a full disk was shown as down, and not as full

**Found by** a model, which ran `FullNodeTest` on other seeds to see why it flips. It failed in 7 of 12 with a damaged checkpoint.

**How it showed.** The node ran, but `status` counted two of three nodes as up, and named no full disk.

**Cause.** While a replica of the directory knows no leader, reports go to the voter with the lowest id. This one could not recover, and so never learned of the leader. If it had the lowest id, it answered its own reports.

**Fix.** A damaged replica that would stand in first passes the call to another voter. That takes it to the leader, or passes it back if it has none either.

**Cost.** Two more hops for such a node's calls while the directory has no leader.

**Test.** `FullNodeTest.aDamagedNodeOnAFullDiskIsReportedThoughItWouldStandInForTheDirectory`. All 12 seeds now pass. It was not tried on real processes.
