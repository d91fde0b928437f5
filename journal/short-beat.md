# A shorter beat, a pace for each connection, and routes with answers

## The beat

**The beat stays as in 0.7.0.** `experiments/short-beat.patch` has the shorter one.

`Beat` counted waits for a core as fullness, and took 40% of the cores for full. A paced caller also asked for an eighth of its pace. So servers of four cores turned every 1.1 to 2 ms while a third of their time was idle, and a call meets about three turns.

A prototype had three nodes of two cores on one machine, each half busy, with a charge for each packet. Each beat ran three times, in turn.

| | Median, ms | CPU, % of a core |
|---|--:|--:|
| 0.7.0 | 9.4 to 9.6 | 101 to 103 |
| A beat of 0.5 ms | 5.7 to 6.1 | 118 to 122 |
| A beat of 0.3 ms, and so no rounds | 5.0 to 5.6 | 133 to 141 |
| Peers and syncs wake the thread between beats | 6.4 to 7.4 | 116 to 129 |
| Polling, with no sleep | 5.3 to 5.7 | 182 to 183 |

In the patch, the old rules give at most 0.5 ms while there is idle time. That bound rises to 2 ms as the decision thread, the machine or the node's share of the cores fills. A light load has the beat that it had.

On 24 servers, `brief-slice.json` changed its rule every 6 s within one run. Each figure is from one such stretch. The callers used [relays](relays.md) in all of these.

| | The old beat | The new |
|---|--:|--:|
| The hot workspace's median, unsplit, ms | 23.2; 20.9 | 21.2; 19.3 |
| The fleet's median in that run | 13.6; 14.0 | 12.9; 14.1 |
| ...and in a run with the workspace spread | 16.9; 16.2 | 16.3; 15.6 |
| A mean decision thread, running and waiting, % | 33/17; 33/18 | 35/22; 35/22 |

**The gain is about 0.5 ms for the fleet and under 2 for the hot workspace, and not the prototype's 4.** No p99 changed by more than its noise. A real decision thread waits for a core for over half as long as it runs, so shorter turns soon fill it, and the beat lengthens again.
The hot leader made about 440 syncs a second, where it had made 280 to 330.

**The first bound cost headroom.** It began to rise only when the node's threads occupied half of the cores, which a hot leader hardly reaches. In the stretches above, such a server was 10 to 20% of a core busier with the new beat.
In two later runs on a slow day, a mean server's I/O threads waited for a core for 51 and 52%, against 40 to 42 in three runs without the change, and the fleet's median was 27 ms against 21 to 25. Their hosts also took more, and other changes came with it.
The worst second matters more than the median, so we let the bound rise from 30 to 45% of the cores, which leaves a hot leader nearly its old beat.

A build with that, and with many other changes, then ran twice in turn with 0.7.0 on a slow day. Both made 272 to 274 syncs a second, so it can have gained little. A mean decision thread ran for 40 to 41% against 35, and for 38 to 39 in earlier builds with most of the other changes. We could not rule the beat out as a part of that, and took it back.

A fixed beat of 0.35 ms, with no rounds, took about 2 ms more off the medians in one stretch of two, and nothing in the other. It woke the I/O threads about 7,000 times a second in place of 4,000, and was not kept: those hosts take more from a busier machine.

## The pace

All of a thread's connections had one pace. So a node that forwards thousands of HTTP calls a second waited as long as a caller with 500, to save a few frames.
Calls wait for the sum of `rate × pace / 2`, and frames number the sum of `1 / pace`. The first is least for a given second if each pace goes by one over the square root of its rate. `Pace` now steers that of a connection with 500 calls a second, and derives the others.

Answers are no longer held for the rest of their frame at a pace under 3 ms. Such frames overlap, so each answer waited for the whole 2 ms.

Thin connections were never the ones with a long pace: one that would gather under two calls has none. The fleet's connections, and the hot workspace's on twenty servers, send each call at once.

| With direct callers, the hot workspace's median, ms | The old beat and pace | Both new |
|---|--:|--:|
| Unsplit | 20.8; 21.6 | 17.9; 21.8 |
| A crew of three | 28.4; 26.7 | 26.5; 20.2 |
| Spread over the fleet | 21.8; 20.1 | 19.6; 20.0 |

The pace was not timed apart from the shorter beat, so its own gain is unknown.

### HTTP batches

With every group sending HTTP batches, the rig ran once, on a build with these changes. **It did not keep up.** The hot workspace's median was 70 ms and its worst second 12.5 s, and 72,656 calls of all groups were undecided. The audit was clean, and the bare tail was 39 ms.

A mean server's two I/O threads ran for 77% of a core and waited for 73%, where binary callers give about 42 and 43. A decision took 126 µs of CPU, and not 87. Each node parses JSON and forwards over about 46 connections of 260 calls a second, which a pace can hardly fill.
The undecided calls began when one server lost two to three of its cores. It had given up most of its ranges, but an HTTP caller of `bench` changes its node only when a connection breaks. The calls were not traced to it.

On other machines, 0.7.0 left 1,548,231 of the hot workspace's calls undecided, with a median of 8.3 s. So the collapse is old, and we cannot say which change lessened it.

## Routes

Each handover of a slice was announced to every connection in a packet of its own. That is some 600 packets on a server of the rig, to save a thin connection one redirect, and two thirds of them never call that workspace.
Such news now waits up to 100 ms for an answer to travel with, as the other steps of a move [already did](packets.md). A paced caller still hears at once, since a whole frame of its calls would be sent on. So does everybody when a frozen or robbed leader has been replaced. This was not timed.

## What stands in the way of the median

The goal is two bare round trips and 5 ms, which was 10 to 13 ms on those days. The hot workspace had 18 to 28.

| Part of an unsplit call's 21 ms | ms |
|---|--:|
| Waiting for its frame | 6 to 8 |
| To the leader and back | 3 |
| In the leader: a round trip to a follower, and its sync | 3.5 |
| In the leader: turns, rounds and waits for a core | 5 |
| The rest, in the caller and in held answers | 2 to 3 |

The first row goes only with a thin spread, whose servers are fuller and take 11 to 13 ms for a call. The fourth fell to 1.5 ms on a leader that had no callers of its own. No shape that we tried has both.

## On one machine

`hot-split.json --nodes 8 --duration 36` ran three times in turn on an otherwise idle 32-core EPYC VM. Every audit was clean. The later build has the pace and the routes of this page, the old beat, and the other work on the tail. Eight servers led its slices.

| | `f12993c2` | `c897c2d0` |
|---|--:|--:|
| The hot workspace's worst second, ms | 23.7; 20.5; 20.7 | 26.4; 22.8; 34.3 |
| The worst of the split's first two seconds | 18; 16; 19 | 26; 23; 34 |
| Its median | 6.3; 5.7; 5.8 | 5.2; 5.8; 5.8 |
| CPU a decision, µs | 114; 105; 106 | 133; 107; 109 |

**The goal of 15 ms is missed, and the split's seconds are worse than before.** We did not separate the routes' share in that from the new way of splitting. Both builds also had seconds of about 20 ms before the split.
