# Status of a large cluster counted nodes as down that had just answered

**Found by** a model that checked [what fleets had shown](../fleet-runs.md). It read `status` after each half second of `FleetFaultsTest`, on 180 simulated nodes.

**How it showed.** While the directory dropped all reports, `status` said that 0 of 180 nodes were up, though it had just heard from many.
While the directory answered, the count was right from the sixth read after a power cut, a partition, its end and the death of the directory's leader.

**Cause.** Above 128 nodes, only some are asked. The count was the worse of theirs and the directory's.

**Fix.** It is never below the number that answered. There is no cost. It was not run on real processes.

**What remains.** Nodes that were not asked count as the directory has them, and the answer says `stale` and `partial`.
In two reads just after the directory stopped hearing reports, running nodes counted as down without those marks. It cannot tell that from their death.

**Test.** `OutageReportTest.nodesThatAnswerCountAsUpThoughThereAreTooManyToAskAndTheDirectoryHearsNone`.
