# A node with a damaged file did not start on a full disk

**Found by** the simulation, in one run whose seed was not kept. Reading every write that a start makes found two that could do it.

**How it showed.** With a damaged `records`, `checkpoint` or `node-1` and no byte free, the node exited with "no room for records.draft". `status` could only call it down.

**Cause.** A start saved its emptied store, and mended a copy of its identity, before it went on. The log had long been able to wait for room.

**Fix.** Both are tried again in the background. A start that misses the save finds a manifest that does not fit, and discards the store again.
A node that is new, or has a new address or release, still needs room for its identity: peers must not hear what it could forget.

**Cost.** None.

**Test.** `FullNodeTest.aNodeWithADamagedFileStartsOnAFullDiskAndRecoversOnceItHasRoom`. On real processes and a small file system, 0.4.0 exits, and this build is named as full and recovers.
