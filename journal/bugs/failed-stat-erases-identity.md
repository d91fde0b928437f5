# A failed `stat` read as an empty folder

**Found by** a model, the tester "disks".

**How it showed.** With EIO on `stat` at start-up, a node wrote a new identity over its own, or became ready with 0 of 50 keys.

**Cause.** `FolderDisk.list` used `Files.isRegularFile`, which says no for any error.

**Fix.** The listing skips only a file that is reported not to exist, and otherwise throws. The same mistake is gone from making folders, from `credentials`, where it
could have replaced the authority or a token, and from `dev`.

**Cost.** None.

**Test.** `FolderDiskTest.aFileThatCannotBeExaminedFailsTheListing`. Listings also fail under the simulation's `FAILED_READS`.
