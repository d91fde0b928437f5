# A killed node lost the gateways' calls that it was finishing

**Found by** the model that fixed [the orderly stop](gate-stop-drops-refunds.md).

**How it showed.** A node that was killed in an outage lost up to an hour of records and refunds.

**Cause.** A follow-up went to disk only if memory was full or the node was stopping.

**Fix.** `SpareCopies` writes the follow-ups in memory to disk every 50 ms, and deletes each file once its calls have ended. The next run takes them all to be in doubt. An orderly stop knows better which ones are, so its files replace the copies.

**Not taken.** Sending follow-ups only from their files is simpler, but a stalled or full disk would then stop them.

**Left.** A call becomes a follow-up only when its first 2 s have brought no decision, so a kill still loses those of about the last 2 s. Writing every call first would cost each a wait for the disk. Even that would lose one that had only just arrived, because a proxy never sends a record again.

**Cost.** While calls are left undecided, a node writes up to 20 small files a second.

**Tests.** `GateTest.theNextRunFinishesWhatAKillLeaves`. `theNextRunBillsARecordThatCameJustBeforeAKill` shows what is left, and is expected to fail.
