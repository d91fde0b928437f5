# A node could not start on a full disk that refuses new files

**Found by** a model that tested 0.8.0 on real processes, on XFS and on a disk without inodes.

**How it showed.** The node exited with "no room for log-…". Only a running node frees its expired keys, so it stayed down.

**Cause.** Every start made a new segment of the log. On a full disk it fell back to an empty file, which tmpfs and the simulated disk allow, and XFS does not.

**Fix.** If the file is refused, the first write of the log makes it. Until that succeeds the log is full, as it is when a write is refused. The simulated disk can now refuse files too.

**Cost.** None.

**Tests.** `SharedLogTest.itOpensOnADiskThatRefusesNewFilesAndGoesOnOnceThereIsRoom`, and `testing/fixed-faults/node-cannot-start-on-a-disk-that-refuses-new-files.py`.
