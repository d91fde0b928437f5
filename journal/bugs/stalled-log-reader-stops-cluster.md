# A stalled reader of the log stopped the cluster

**Found by** a model, the tester "field". With standard error on full pipes, a cut of 6 s left all three nodes stuck for good, and SIGTERM did not end them.

**Cause.** `SimpleLogger` writes on the calling thread, and the decision thread logs.

**Fix.** A node replaces `System.err` with `QueuedLog`: a queue of 1 MiB and a thread. What does not fit is dropped and counted. An exit waits a second
at most for the queue. The cost is that `kill -9`, or running out of heap, can lose the last lines.

**Tests.** `QueuedLogTest`.
