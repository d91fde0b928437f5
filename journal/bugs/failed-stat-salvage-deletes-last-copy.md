# A salvage deleted the last copy after an error

**Found by** a model, the tester "leads".

**How it showed.** With EIO on the `stat` of `backup`, a salvage called ranges lost, deleted the backup that had them, and exited 0.

**Cause.** The [listing](failed-stat-erases-identity.md) left the manifest out. Reading the code showed a second way: `EarlierBackup` took a failed read of an image for damage.

**Fix.** The listing throws. A salvage also stops at a file that it cannot read; a plain backup still copies that part again from the cluster.

**Cost.** A salvage into a folder with a bad sector needs that file deleted first, as its message says.

**Test.** `SalvageSourcesTest.aSalvageDoesNotTakeAFailedReadForALostFile`, and `FolderDiskTest`.
