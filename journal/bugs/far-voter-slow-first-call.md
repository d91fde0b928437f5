# Beside a far voter, the first call was slow

**Found by** the simulation, and by the test of [an earlier fix](far-voter-starves-reserves.md). It was listed as one issue, and is two.

## Reads that stayed `busy` for a minute: the simulation's own

With a far voter beside a dead one in every seed, 2 of 355 stalled so. A simulated node often has room for 2 or 8 attempts, and a read weighs 8, so it took one read or change at a time.
Each took 20 s, and the resends of one shut out the others. A real node has room for 256 at least. With that, none of 552 stalled so, and the slowest took 86 s for all its calls, not 149.
The product is unchanged. During a lasting delay, reads and changes now get that room.

## The first call

**How it showed.** At a round trip of 3 s, the first read took 12 to 30 s where later ones took 6, and up to 75 s in a split workspace.

| Cause | Fix |
|---|---|
| A leader from before the delay offered its time, found no witness in 1 s, and stepped down | Once pulses show that its quorum is slow, an idle leader asks first again within its term. No entry awaits a witness then. It stamps nothing until its time is confirmed, and a leap before that ends the term |
| A leader that slept while its question travelled counted no ticks, found the answer quick, and began to offer | It counts the node's ticks |
| A forwarder allowed a quarter more than the last late answer. But a read may meet a census that is under way, so the next was late too | It allows twice as much |

Seconds for the first read, in one simulated run each. A forwarder gives up after 2 s until it has had a late answer, and its caller resends.

| Round trip | Ranges | Patient caller, before | After | Through a forwarder, before | After | Later reads |
|---|--:|--:|--:|--:|--:|--:|
| 1.1 s | 1 | 6.9 | 2.2 | 11.0 | 6.6 | 2.2 |
| 1.1 s | 4 | 17.9 | 4.4 | 26.7 | 11.0 | 6.6 |
| 3 s | 1 | 23.4 | 6.0 | 30.3 | 12.6 | 6.0 |
| 3 s | 4 | 19.2 | 12.1 | 37.4 | 30.3 | 18.2 |

With the first fix alone, the first row did not change, and the last took 48.5 s through a forwarder.

On real processes at 3 s, the first read over HTTP took 12 s and the next 6. Where the far node led the range, they took 26 and 9.

**What is left.** A forwarder loses one call, or nearly two under a far leader. It would need word from the leader that it is at work, which the protocol lacks, and [waiting on pings](far-voter-starves-reserves.md) would let a stalled disk hold every caller.
A leader that has offered an entry when its near follower dies still steps down: no witness can vouch for that stamp later, and only a new term may drop it.
At 3 s the first read then took 38 s through a forwarder, and 81 s in four ranges. `SlowLinksTest.aRangeThatIsBusyWhenItsNearVoterDiesLosesNoMoreTime` shows it.
Keeping the term would need a rule for storing a stamp that nobody has witnessed, or for taking back an entry that a follower may hold. Neither is safe. A later answer over a link of 3 s shows the leader's time only to within seconds, and a near follower that is only cut off may have stored the entry.

**Cost.** At round trips of 0.55 to 1 s, where an offer may still have passed, a call now takes two round trips. A forwarder that remembers a late answer refuses later.

**Tests.** `SlowLinksTest.theFirstReadTakesNoMoreRoundTripsThanAnyOther` and `aForwarderLosesTheTimeOfOneCall`; `TimeWitnessTest.anIdleLeaderThatComesToNeedAFarVoterAsksFirstAndKeepsItsTermUnlessItLeaps`.

## Asking first in advance

A third way keeps such an offer from being under way at all. In `experiments/ask-first-beside-far-voter.patch`, a leader asks first once it has had a far voter for 5 s and would need it after one more loss.
These are the seconds from the death to the first read, at a round trip of 3 s, in one simulated run for each choice of the far and the dead node.

| Ranges | Without it | With it |
|---|---|---|
| 1 | 23.7, 30.3, 23.7, 34.7, 34.7, 34.7 | 12.7, 12.7, 12.7, 34.7, 39.5, 45.8 |
| 4 | 51.1, 67.5, 80.9 | 69.5, 67.5, 40.3 |

The first run is that of the test that is expected to fail, and would meet its 13 s. But the patch can keep a term only if the leader survives, and a split workspace has leaders on several nodes.
It would also add a round trip to every call for as long as any node is far. That is a lasting cost for half a fix of a double fault, so we left it out.

A leader now [succeeds itself](../late-quorums.md) instead, which needs neither.
