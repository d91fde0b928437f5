# Beside a voter that runs every 2 s, ranges lost their leaders again and again

**Found by** a model's script for 0.3.0, run again on this release. Its last row took 19 and 21 s against 15.

**A wrong guess:** that this was new. With that row repeated on shared cores, 0.4.0 was late in 1 of 5, and this release in 2 of 5.

**Cause.** A trace of every change of role showed that most first elections ended within 14 s. But their leaders did not last, since only an elected leader stretched its timeout by what it had seen.

| Who | What it did | Fix |
|---|---|---|
| A follower of the starved node | Gave up after 0.6 s, and again after 1.2 s, while its timeout doubled | It waits twice as long as that node took to be heard, from its last word or from the vote for it |
| The starved node's successor | Stepped down after 0.8 s, which cost a whole election. Its wait came from the handover's length, in ticks of a node that misses most of them | It gives its quorum twice what it had come to give that leader |
| A leader that had once followed a slow one | Kept the raised timeout for as long as it led, and then used it | It forgets it on leading |

Only timeouts changed, and none bears on safety.

**Measured.** The script passed three runs of three, side by side on five cores. Its last row took 4, 6 and 6 s. 1,000 seeds from 66,220,000 passed.

**Cost.** A follower that was cut off for 4 s or more waits up to 8 s for its leader, not 1.2 s, until that has been prompt for 0.6 s ([at first, 5 s](healed-cuts-slow-next-failover.md)). It still grants pre-votes after 450 ms, and stands at once if it is asked and has the better log.
So a failover is later only if every follower was cut off.

**What is left.** On nodes that had just started, that row took 11, 13, 19 and over 24 s. In an earlier trace of such a start, the starved node often did nothing in its 30 ms; the likely reason is code that is not compiled yet.
And a split vote costs a second election: 6 of 300 seeds took 16 s in virtual time, when every answer missed the run that asked for it. Backing a candidate for longer [has failed before](../slow-peers.md).

**Tests.** In `ElectionTest`: `besideAStarvedVoterTheFirstLeaderIsKept`, `aStarvedLeaderIsGivenUpOnOnlyOnce`, `theSuccessorOfAStarvedLeaderWaitsForItsAnswers` and `aLeaderForgetsHowLongItOnceWaitedAsAFollower`.
The case `slow-peer-election` now begins with that row, which failed until the [starved node was given less to read](../late-quorums.md).

## The trace of a cold start

In two runs of that first row, the starved node began a round of ticks in only 9 of its 15 wakings. Its decision thread had about 18 ms of CPU in each waking, and the compilers had as much again.
So it was heard only every 2 to 6 s, where the promises cover round trips of 3 s. The compilers' threads are the JVM's, and no timeout makes up for a turn that has not run.

We tried making up ten missed ticks in a turn, and not six, so that one waking ends the defence of a dead leader. Some ranges then had no leader after 30 s, and ranges that had one lost it. Four runs with six ticks took 15 to 27 s. It was one run, but it showed no gain, and ten ticks could depose every leader after a pause of the whole cluster. So it was taken back.
