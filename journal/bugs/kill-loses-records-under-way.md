# A killed node lost the records of its last 2 s

**Found by** a model that read the code.

**How it showed.** A test killed a node between a record's arrival and its first failure, and the next run knew nothing of it.

**Cause.** A record was copied to disk only once its first attempts had failed.

**Fix.** It is copied at the next flush, which comes every 50 ms. A withdrawal gets its 202 only after that flush, or after a second if the disk stalls.

**What no node can fix.** Envoy never resends a record, so one that is still in a socket or on its way to the disk dies with the node. Writing each at once would only shorten the 50 ms: Envoy does nothing about a record that fails, so there is no moment at which a node could take it over safely.

**A nearly full disk.** With under 128 MiB free, no copy was written, so a kill lost all. Copies may now take a quarter of whatever is left above 1 MiB (`aKillOnAShortDiskLeavesTheirCopies` and `spareCopiesLeaveMostOfWhatADiskHasLeft`).

**Not chosen.** Copying undecided charges too would have the next run refund requests that were served.

**Cost.** A node that takes records writes up to 20 small files a second. That was not timed.

**Test.** `GateTest.theNextRunBillsARecordThatAKillMetUnderWay`. The wait before the 202 has no test of its own.
