# A starved follower costs each leader its term

**Found by** a model, with a probe in the simulation.

**How it shows.** One replica of a busy range is dead, and the other follower runs for 30 ms every 2 s. On five nodes, 263 of 1,600 charges were allowed in 80 s, and then all were.
No answer was wrong, but [the promises](../../testing/simulation/README.md#under-which-faults) say that deciding goes on after one election.

**Cause.** A leader whose offer goes unwitnessed for 1 s steps down, and `TimeWitnesses` remembers the slowness for 5 s. The next election takes 5 to 7 s.
The follower then answers the first question within its waking, so the leader offers again.

**Fix.** Count the 5 s from `beginTerm`, if the last term ended with `stuckTicks` above `QUICK_WITNESS`. The probe then held one election, and allowed 200 charges in every 10 s.
It costs such a leader one more round trip a call for 5 s. It came too late for 0.5.0, and is in 0.6.0.

On five real nodes of an overloaded machine it was not enough (one run each). Ten callers got no charge through in 7 of 12 spans of 5 s without it, and in 4 with it. Why was not traced, and that run has not been repeated.

**Test.** `StarvedFollowerTest`, on three nodes and on five.

## On real nodes

**A second cause.** In four traced runs, the one election ended 10 to 14 s after the fault. The follower counts at most six ticks each time that it runs, so it went on defending its leader for two more wakings, even against that leader's own pre-vote.

**Second fix.** A follower grants its own leader's pre-vote for a later term, since that leader has stepped down. Only pre-votes change, and they do not bear on safety.

| Longest time with no charge allowed, s | First pair | Second | Third | Fourth | Fifth |
|---|--:|--:|--:|--:|--:|
| Before | 40.7 | 30.5 | 26.5 | 28.5 | 28.4 |
| After | 16.3 | 14.3 | 18.3 | 22.9 | 34.6 |

Each pair ran side by side on four cores of a crowded machine. In the last two, the build with the fix had other later changes too. Five other runs without the fix took 12 to 57 s, and one with it took 53 s. So the noise is as large as the gain, and the fix does not end the bug.

**What is left.** A starved node [does not finish a turn in every waking](slow-peer-election.md#the-trace-of-a-cold-start). Its answers are then over 3 s apart, so its leader also loses the agreed time now and then. [Later changes](../late-quorums.md) ended that.

**Test.** `ElectionTest.aFollowerDoesNotDefendItsLeaderAgainstThatLeadersOwnPreVote`.
