# A commit that came after its hold had expired was charged

**Found by** a model, in a history check on real processes, with one node dead and another running only every second or two. Release 0.8.0 has it too.

**How it showed.** One of about 3,200 commits was first sent 7 s after its hold's expiry, and was answered `committed`. It was billed once, and its hold still had the room.

**Cause.** A leader that offers its time goes back to asking first when it is idle beside a slow quorum, or when a reset leaves it only a late witness. Until the first answer it goes by the time of its last entry.
A call passes the time gate as it arrives, and starts later, at the earliest after that turn's ticks. If the gate closed in between, the commit was judged by that old time, and marked as having come in time. Its entry's stamp does not overrule that mark.
A script that pauses the followers and then their leader met this in 3 of 16 trials, and a trace showed that order in each of the three. The history check's record cannot prove that its commit went the same way.

**Fix.** A call that is about to start while the leader has no confirmed time waits at the gate again. A replay still needs no time.

**Cost.** One more comparison for each call, and one round trip for a call that meets the gate as it closes.

**Tests.** `TimeGateTest.aLateCommitThatHasJustPassedWhenTheGateClosesIsNotJudgedByTheLastEntrysTime`, and `late-commit-passes-a-closing-gate.py`.
