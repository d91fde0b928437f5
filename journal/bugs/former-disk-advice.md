# "Put back the former disk" could be followed into a loss

**Found by** a model that checked [that advice](status-says-start-a-running-node.md).

**How it showed.** node1 and node2 decided without node0, lost their disks and were started empty, and node0 restarted. `status` said only "put back the former disk of node1, the former disk of node2".
One who has lost a disk has at best a snapshot of it. With those put back the cluster looked healthy, and 24 of 24 charges were gone. Two old disks of three are beyond P9, but `status` had asked for them.
Putting a folder back also overwrites the new identity's, which may have votes in other ranges by then.

**Cause.** The advice did not say which disk would do, and for a lost majority it named no other way out.

**Fix.** It says "not a copy", to keep the new folder, and to salvage if a majority is lost for good.

**What is left.** An operator who puts back two copies all the same is stopped only if the third node has [not rebooted since](two-old-copies-beside-a-restarted-node.md). What it recalls from before a reboot
[cannot stop a recovery in which all answer](old-disk-with-no-witness.md), since a set of volume snapshots looks the same.

**Test.** `VouchingTest.statusDoesNotSayToStartANodeThatRunsOnAnEmptyDisk` and `statusAsksForNoCopiesOfALostMajority`.
