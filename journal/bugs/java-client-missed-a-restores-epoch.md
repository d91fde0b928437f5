# A Java client went back to the cluster that a restore had replaced

**Found by** a model that tested 0.8.0's clients (`java-client-returns-to-old-cluster`).

**How it showed.** One key was allowed by the new cluster, and again by the old one at the same address.

**Cause.** The client learns the epoch from a node's hello, and had connected before the restore raised it.

**Fix.** A node closes a binary connection instead of answering on it, once its cluster or epoch differs from its hello. So no answer of the new cluster leaves without its epoch. That mends older clients too.

**Cost.** One comparison for each frame of answers, and one new connection for each caller after a restore.

**Test.** `BinaryConnectionTest.noAnswerLeavesUnderAHelloFromBeforeARestore`.
