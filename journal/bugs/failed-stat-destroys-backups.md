# A failed `stat` made `backup` delete sound backups

**Found by** a model, the tester "leads".

**How it showed.** With EIO on the `stat` of a manifest, `backup` deleted that generation, or replaced another cluster's backup, and exited 0.

**Cause.** The [listing](failed-stat-erases-identity.md) left the manifest out, so its files looked unreferenced.

**Fix.** The listing throws, and the run exits 1 before it changes anything.

**Cost.** None.

**Test.** `FolderDiskTest.aFileThatCannotBeExaminedFailsTheListing`.
