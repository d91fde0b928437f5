# A full queue dropped Envoy's records

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** After a pause of 5 s, a node with 256 MiB of heap had billed 4,096 of 6,000 records.

**Cause.** Follow-ups beyond a share of the heap were given up, although the answer said that the node would go on trying.

**Fix.** They go to the files of [the fix for stops](gate-stop-drops-refunds.md) every 50 ms, and come back as memory has room. A file is deleted once all its calls have ended.

**Not chosen.** A larger queue only moves the loss. Adding up one subject's records would not help with many subjects, nor with records that may be billed already.

**Cost.** Up to 1 GiB of disk, and as much heap again for calls that wait to be written. Beyond that a call is logged and counted as given up.

**Tests.** `GateTest.recordsThatDoNotFitInMemoryWaitOnDisk`.
