# A deleted lane folder stopped the node

**Found by** a model that tested lanes on real processes.

**How it showed.** After `rm -rf data/*` under a running single node with two lanes, the node exited, and 24 of 24 charges were gone. With one lane it writes everything again.

**Cause.** A lane's subfolder was made only at start-up, so writing its files again failed like a broken disk.

**Fix.** A lane makes its subfolder again whenever it needs it, as long as the node's own folder exists.

**Cost.** One more `stat` for each file that a lane opens.

**Test.** `FolderDiskTest.aLanesDeletedFolderIsMadeAgain`.
