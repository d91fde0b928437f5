# A salvage took a trial's folder, if the trial had replaced a disk

**Found by** a model, a tester of [the earlier fix](salvage-reads-trial-folder.md).

**How it showed.** A trial gave node2 an empty disk. node1's folder from the trial was put back, node0 was lost, and the real node2 ran. `backup --salvage` exited 0. After the restore all 24 confirmed keys were gone, and the trial's 24 counted.

**Cause.** A node named as rivals only the members that its replicas waited for. The real node2 was no member of the trial's groups, and was not recovering itself.

**Fix.** A node names every rival, and every peer outside its groups whose answer diverged in the last 30 seconds. No rule of recovery changed.

**Cost.** A salvage now also fails beside such an outsider, until one of the two nodes is stopped.

**`status` had the same fault** until 0.8.0, and advised putting back node2's former disk. Nodes now report all their rivals, and a range without a majority waits for the choice if any of its voters has one. `RisksTest.besideATrialThatReplacedDisksBothFoldersAreNamed` shows that.

**Test.** `SalvageSourcesTest.aSalvageDoesNotTakeATrialThatReplacedDisks`. Its first form restarted the real node too, and passed without the fix. On real processes the salvage now refuses with one or two disks replaced, and keeps all 24 keys if node1 has its real, older folder.
