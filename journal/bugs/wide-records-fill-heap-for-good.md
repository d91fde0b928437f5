# Records of many meters ran replicas out of heap, at every start

**Found by** a model, the tester "guards". One workspace charged 64 meters at a time. Replicas with a small heap or a slow disk died, and died again at each restart.

**Cause.** A table has 12 bytes of payload for each row, so 85 wide records fill one of 4,096 rows. Tables grew, and both brakes worked, by the count of
records. A start applied the whole log before any worker's result was heard, so no table could leave the heap.

**Fix.** `MemTable.fill` counts a table by its rows or its bytes, whichever is fuller, and growth and both brakes go by that. During a replay `put` itself
writes the tables beyond eight to files, which enter the manifest only after start-up has accepted the folder. The cost is that wide records now get `busy` when flushes lag.

Two cases remain in which a start can need more heap than the run did: on a full disk the tables cannot be written, and the log since the checkpoint is read whole.

**Tests.** `WideRecordsTest`.
