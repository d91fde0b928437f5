# A deleted `.lock` let a second process in

**Found by** a model, the tester "disks".

**How it showed.** `.lock` was deleted under a running node, and the folder started again on other ports. One key was charged twice.

**Cause.** The lock is on the file, not its name, and nothing watched the name.

**Fix.** `FolderLock` compares the two every 0.2 s, and locks a new file. A process that finds a node's folder without `.lock` first waits 1 s, so the running node wins.
If that node was paused and loses, its disk calls fail and it stops.

**Cost.** A folder copied without `.lock` starts 1 s later.

**Test.** `FolderDiskTest.aDeletedLockIsTakenAgain`.
