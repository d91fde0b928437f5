# Records of many meters ran replicas out of heap, at every start

**Found by** a model, the tester "guards". One workspace charged 64 meters at a time. Replicas with a small heap or a slow disk died, and died again at each restart.

**Cause.** A table has 12 bytes of payload for each row, so 85 wide records fill one of 4,096 rows. Tables grew, and both brakes worked, by the count of
records. A start applied the whole log before any worker's result was heard, so no table could leave the heap.

**Fix.** `MemTable.fill` counts a table by its rows or its bytes, whichever is fuller, and growth and both brakes go by that. During a replay `put` itself
writes the tables beyond eight to files, which enter the manifest only after start-up has accepted the folder. The cost is that wide records now get `busy` when flushes lag.

**A start on a full disk** cannot write those tables, and every start reads the log since the checkpoint whole. A model tried to run a node out of heap that way, and could not.
One of three processes had a slow disk, was killed under load, and was started with the same heap and 4 KiB free. It started in all eight runs:

| Charges | Heap, MiB | Disk's delay, ms | Log at the kill, MB |
|---|---|---|---|
| 64 meters, the largest amounts | 96 | 200 | 21 |
| The same | 128 | 50, 200, 500 | 21, 34, 21 |
| The same | 256 | 200 | 67 |
| 64 meters with names of 60 bytes | 128 | 200 | 21 |
| One meter, keys of 200 and 250 bytes | 128 | 200, 300 | 34, 34 |

A node whose tables lag, or whose disk is nearly full, stops following, which keeps its log short. That is no proof: the load shared three cores with the nodes, and their state was small.

**Tests.** `WideRecordsTest`.
