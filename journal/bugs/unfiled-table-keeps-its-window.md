# A table that never filled kept its window past the bound, and a short disk joined no files

**Found by** a model that tested 0.8.0. It saw the first once, and found the second by reading.

**How they showed.** A window was still kept after 30 hours, against a bound of 28. A node that was short of disk gained a file with each round of `backup --every`, without limit.

**Causes.** A record's age counts from when its table is sealed, a table that was an eighth full waited for more keys, and a merged file is as young as its youngest input.
Every export seals a table, and no merge ran unless it left the whole reserve free.

**Fixes.** A table is sealed at most ten minutes after its first record. A merge of up to a sixteenth of the reserve, 16 MiB, runs until the disk is full.

**Cost.** A lane with few keys writes a small file every ten minutes.

**Tests.** `RetentionTest.aTableThatNeverFillsDoesNotKeepItsWindowForLonger`, `FullStoreTest.aShortDiskStillJoinsTheSmallFilesThatExportsLeave`.
