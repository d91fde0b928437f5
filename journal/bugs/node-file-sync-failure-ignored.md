# A failed sync of the node file was only logged

**Found by** a model, the tester "disks".

**How it showed.** A node stayed ready through 11 failed syncs.

**Cause.** `NodeFile.save` logged every failure. So did the writers of `charter` and `copy`.

**Fix.** All three stop the node unless the disk is only full.

**Cost.** None.

**Test.** `NodeFileSyncTest`.
