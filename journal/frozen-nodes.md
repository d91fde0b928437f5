# Replacing a busy leader that freezes

## The problem

A process that dies resets its connections, and its followers elect at once. A machine that freezes or loses power sends nothing, so they waited 0.6 to 0.7 s.
In `variants/scarce-hiccup.json`, one node of twelve freezes for a second. The scarce workspace's worst second had a p99 of 1,827 ms, and its neighbours' 541. The goal was 300.

## Options

| Option | Verdict |
|---|---|
| A shorter election timeout for all | It needs three times the heartbeats from every quiet range, and would depose slow and far leaders. Not built. |
| Each range learns its own leader's rhythm | A quiet range on a busy node would gain nothing. Not built. |
| **Each node learns which peers are steady** | Chosen. |

A peer is steady once its messages have come for a second with no gap over 40 ms. If it is then silent for 150 ms, its followers here stand for election at their next tick. They still need a majority that has lost it too.
A node whose load merely ends sends two pulses, and one that was paused itself judges nobody. An uneven machine is never steady, so it keeps the long timeout.

## A quick election was not enough

| Who still waited | Change |
|---|---|
| Callers, whose route named the frozen node | An elected leader announces its route. A client gives up on a quiet leader as soon as it hears that it was replaced. |
| Home and the holders, which sent claims and verdicts to the frozen node for 0.6 s | After 150 ms without a word, a follower gets a copy of each message, and a successor answers with its route. |

These are single runs, and every audit was clean.

| Worst second's p99, ms | The workspace | Its neighbours |
|---|--:|--:|
| Six nodes on 12 cores at scale 0.4, with the election and the first change | 930 | 293 |
| The same with the second change too | 299 | 360 |
| The whole file on a 32-core VM, with both | 307 | 28 |

**The goal of 300 ms is narrowly missed.** A call that reached the frozen node waits for its caller's timeout of 250 ms, then up to 10 ms more, and then about 35 ms for a claim. So this workload's floor is near 295 ms, and its aim of 50 is out of reach.
In the last run, 11 calls got no answer. We did not look up when they began. Its cold warm-up had waits of over a second.

## What went wrong

- We first passed the silence to every replica as a reset connection. A leader then counted that follower out four ticks sooner, and in `SplitTest` stepped down while its other follower was catching up. Only followers are told now.
- The pulses changed the random draws of `LeapingPairTest`, which then showed an older fault, in 1 of 16 seeds. A client's gate kept pausing after a starved leader had spoken again, and missed it each time. The gate now probes when a node returns.

## What it costs

A busy node that stalls for 150 ms or more now loses its leaderships, which balancing later brings back. Before, it kept them through a stall of up to 0.6 s.

## Silence by what the link usually does

The fixed 150 ms was too long for a quiet machine, whose gaps are 8 to 20 ms. And a noisy link was never steady, so on a full core a freeze still cost the whole 0.6 s.
A fixed 50 ms gave a p99 of 66 to 89 ms in a prototype, but real servers have gaps of 15 to 60 ms in ordinary seconds.

Behind a stream of 100 messages a second, followers now stand after twice the longest gap of the last 4 to 8 s and 15 ms more. A factor of 2.5 took 64 ms on a quiet machine, which left too little for the election and the resend.

| Choice | Why |
|---|---|
| Only ranges that are awake | A hiccup should not cost thousands of elections. The rest keep the older rules. |
| A follower goes back if its leader speaks before the vote | After a reset it ignores the leader for 150 ms, which would turn a false alarm into a stall. |
| Two pulses in a row end a stream | One may be for sleeping ranges, and a count holds even if a stalled reader gets them together. |
| Only time spent listening counts | Nodes that stall together would otherwise depose each other. |
| An elected leader announces at once, from 10 requests a second | Its announcement waited up to 100 ms for an answer to ride with, and quiet ranges had none. |

In the simulation a frozen leader is replaced after 60 ms, where it took 220. In a run on 24 real servers, a follower stood twice, alone each time, so there was no election.
In an overloaded run followers stood 11 times, and twice both did, after stalls of over 50 ms. The election alone gained little for callers, who waited out their timeouts of 100 and 250 ms until their routers followed too.
[Robbed leaders](robbed-leaders.md#measured) has the waits.
