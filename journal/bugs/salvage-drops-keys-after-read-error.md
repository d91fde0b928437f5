# A read error of 2 s made a salvage drop every key of a sound disk

**Found by** a model, the tester "t-ops", on real nodes.

**How it showed.** The only survivor failed its reads for 2 s. The salvage exited 0 as `damaged_survivor`, without 6,000 of 6,000 keys.

**Cause.** A node reports keys that it cannot read as it does lost ones, and the salvage accepted that 10 ms after the first failure.

**Fix.** A node reads such blocks again each second. The salvage now accepts a copy that lacks keys only once that node has lacked some for half of what is left of its timeout.

**Cost.** About 12 s for each run of damaged ranges on a node.

**Test.** `SalvageSourcesTest.aSalvageWaitsForKeysThatCannotBeReadForAWhile`.
