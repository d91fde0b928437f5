# One large workspace stopped a whole restore

**Found by** a model that tested the fixes for 0.7.0 on real processes.

**How it showed.** A workspace had 1.2 MiB of limits, within its bound of 4 MiB. Its backup succeeded, and the restore failed for every tenant.

**Cause.** A workspace's limits went into one command, which was larger than a request may be.

**Fix.** An account is loaded whole, in pieces of 128 KiB (`OfAccountPiece`). The first pieces wait in the range's restore state, which snapshots and splits carry along.

**Cost.** A restored cluster's log has a new kind of item, in format 7.

**Tests.** `RestoreTargetTest.anAccountThatIsLargerThanALogEntryArrivesThoughItsRangeSplits`.
