# A restore refused the refund of a dead stream

**Found by** a model that compared random workspaces before and after a restore. The whole restore was refused over a right line.

**Cause.** The key's bill was sought among records and lines, and not among the backup's open holds.

**Fix.** A refund proves that the hold had ended, so its stored report is billed first.

**Cost.** None was found.

**Test.** `RestoreRefundsTest.theRefundOfAStreamThatDiedNeedsNoLineOfWork`.
