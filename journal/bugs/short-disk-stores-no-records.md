# A running node on a short disk stored no records

**Found by** a model that tested the gateways on real processes.

**How it showed.** With 100 MiB free, a node gave up each of Envoy's records that did not fit in its memory, though all 20,000 came to 3 MB.

**Cause.** The files had to [leave half of the disk's reserve](follow-ups-eat-the-disk-reserve.md), however little they took.

**Fix.** They may take a quarter of whatever is left above 1 MiB, and still no more than 64 MiB. An earlier fix had allowed that only to spare copies. The script then billed all 20,000.

**Cost.** A disk that is already short has up to a quarter less room for settlements.

**Tests.** `GateTest.recordsThatDoNotFitInMemoryWaitEvenOnAShortDisk` and `theFilesTakeAQuarterOfWhatAShortDiskHasLeft`.
