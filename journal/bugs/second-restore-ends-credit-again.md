# A second restore ended credit that the first had brought back

**Found by** reading the code, and then by a model that tested restores on real processes.

**How it showed.** A take-back or a deletion that a restore had undone was made again by the next restore, if that backup came within five minutes.

**Cause.** Unlike other changes, these were not compared with the time of the earlier restore.

**Fix.** They now are.

**Cost.** None was found.

**Tests.** `RestorePlansTest.norAreATakeBackAndADeletion`.
