# Reads of history ended a node

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** 24 callers read 48 hours of one workspace's history by user, and a node of 400 MB ran out of memory.

**Cause.** No read took any room. Each built a list of all cells at the leader, a sorted map for each row, and the whole text at once, which was 10 to 20 times the stored cells.

**Fix.** A row's amounts are two arrays (`MeterSums`). A leader takes room before a worker begins (`ReadRoom`). The node that adds the ranges up takes room before each of them, and sends a long answer in parts as the caller reads it (`HistoryAnswer`).

**Cost.** Large reads get `busy` while others are under way.
At first, one that needed more than an eighth of the heap was `invalid`, although no read may be refused for the heap. Such a sum now keeps only its first rows, sends them, and reads all ranges again for the next ones. If a range fails a later pass, the connection is closed, so the answer never looks whole.

**Tests.** `HistoryAnswerTest`, `LineItemsTest.largeReadsOfHistoryTakeTurnsForTheirRoom`, and `testing/fixed-faults/reads-of-history-end-a-node.py`.
