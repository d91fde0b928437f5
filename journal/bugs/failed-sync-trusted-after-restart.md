# A restart trusted a frame whose sync had failed

**Found by** a model, the tester "outside".

**How it showed.** One log sync got EIO on each of three nodes in turn, and each was started again without a reboot. After the next reboot 200 of 210 keys were gone.

**Cause.** Linux keeps the pages of a failed write readable, marks them clean, and reports the error once. Start-up synced the segment, which wrote nothing,
and continued the log from a frame that was only in the cache. The simulated disk kept such writes dirty, so it could not show this.

**Fix.** Only the last frame can be unsynced. Unless `control` confirms it, start-up copies it to the start of the new segment and syncs that.
Every release already skips a repeated frame. On a disk with no room for the copy it is written over itself.

**Not taken.** Always writing the frame over itself, as was suggested: a power cut during that write could tear a frame that had been acknowledged.

**Cost.** At most one more write and sync at a start.

**Test.** `SharedLogTest.aFrameWhoseSyncFailedIsMadeDurableByTheRestartThatReadsIt`. In `MemoryDisk`, and so in the simulation, a failed sync's bytes now stay readable and never become durable.
