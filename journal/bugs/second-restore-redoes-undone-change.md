# A second restore made a change that the first had undone

**Found by** a model, the tester "operator", on real nodes.

**How it showed.** A mistaken PUT was undone by a restore. A later restore with the whole log made it again.

**Cause.** A restore sets versions back, and any line with a version above the backup's counted as missing.

**Fix.** Lines from before the end of the earlier restore are passed over. One that may be on either side of it is named.

**Test.** `RestoreChangesTest.aChangeThatOneRestoreUndidIsNotMadeByTheNext`.
