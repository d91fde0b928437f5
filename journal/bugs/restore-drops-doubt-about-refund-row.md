# A restore gave a refund's row a new id without asking

**Found by** a model that tested restores on real processes.

**How it showed.** After a backup of 0.6.0, an upgrade and a refund, a reader of the restored feed got that refund twice.

**Cause.** The doubt was noted after the workspace's doubts had been reported.

**Fix.** They are reported last.

**Cost.** None was found.

**Tests.** `FormatsTest.theRowOfARefundNeedsAFormatLine`.
