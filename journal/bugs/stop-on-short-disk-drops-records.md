# An orderly stop on a nearly full disk dropped Envoy's waiting records

**Found by** a model that tested the fix which keeps stored follow-ups out of the disk's reserve. No release had this bug.

**How it showed.** With under 128 MiB free, a node kept its records in memory. An operator stopped it to make room, and 0 of 1,000 tokens were billed.

**Cause.** That fix left half of the reserve free at all times, even at a stop, when memory is no longer a place to wait.

**Fix.** At a stop, the files may use any free space, up to the same 64 MiB. That may leave a full disk for the operator to clear. A running node [now stores them on such a disk too](short-disk-stores-no-records.md).

**Test.** `GateTest.aStopStoresItsRecordsEvenBeyondThatQuarter`.
