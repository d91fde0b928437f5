# Waiting merges kept a disk full after its keys had expired

**Found by** seed 920000424 of the simulation at `99757206`.

**How it showed.** A full disk still had its record files a minute after they had expired.

**Cause.** Fifteen merges were waiting, and each kept its inputs. A full disk ended one merge, and then paused them all for 10 s.

**Fix.** When one merge finds the disk full, all of them give up.

The first guess was that deletions are paced, but small files are not. The first prints read the simulated clock and disk, and the seed then passed.

**Cost.** Their work so far is done again later.

**Tests.** `FullStoreTest.noMergeKeepsItsFilesOnceOneHasFoundTheDiskFull`.
