# Two drains at once were both accepted

**Found by** a model, the tester "replication", on four nodes with three replicas.

**Cause.** Each was judged by the applied state, before the other was applied.

**Fix.** The directory's leader counts the drains that it has proposed. A new leader has applied all earlier ones before it serves.

**Not taken.** Judging as the command is applied: who is up is not replicated, and a logged command keeps its rule for ever.

**Cost.** None.

**Test.** `StalledRepairTest.ofTwoDrainsAtOnceOneIsRefused`.
