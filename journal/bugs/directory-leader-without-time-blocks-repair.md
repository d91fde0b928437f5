# A leader without the time blocked the directory's repair

**Found by** the simulation, in seed 23414 of `ab1cfd27` with `--lanes 0.4`.

**How it showed.** The directory's leader had a wrong clock and no other replica, and one of its two peers was lost. It stayed unready, and it began and abandoned the directory's repair every two seconds.

**Cause.** One clock against one is a tie. A leader without the time takes every clock for doubtful, so it let no new voter in. Since an [earlier fix](directory-passed-round-without-time.md), it also never handed the directory over.

**Fix.** Nodes tell their peers whether they have the time, and such a leader hands the directory to a follower that has. It still keeps the directory if nobody has, or if its followers run 0.6.0.

Asking more clocks in a tie was the first idea, and it is unsafe. Say that one voter is right, and that the other shares an error with every node that it can ask. Those may be a minority of every range, and the right voter would follow them.

**Cost.** Each heartbeat has one more field.

**Test.** `DirectoryLeaderClockTest`. It has not been run on real processes.
