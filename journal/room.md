# Placing by room

A hot workspace's slices have since got rules of their own: see [crews](crews.md).

## The problem

Placement counted requests. A split therefore gave two thirds of a hot range to followers that were already full, and an emptied slow machine looked like the best taker.
[The prices](capacity.md) show why a rate cannot measure load: a frame costs as much as a dozen calls, and machines differ by half.

## The figure

Fullness is a range's predicted work times the machine's price. Work comes from calls and callers, since 200 callers send at most 12,500 frames a second whatever they put in them.

| How to learn the price | |
|---|---|
| Busy time | It follows a range to whichever node leads it, and [flapped](replica-sets.md#busy-time). It also hardly moves: a node with less load takes more turns |
| Fixed arithmetic, as before | Measured on 24 servers: it ranged from 50 to 64 µs where a frame's real cost ranged over 1.5 times, and it cannot see stolen time |
| CPU time over predicted work | Not built. Any constant cost, such as HTTP, makes a node dearer as it is emptied, which runs away |
| **The time to seal and send a small frame, over the cube of the share of sleeps that end on time** | It is the largest real cost, the same in every role, and needs nothing from the operating system |

On real servers a send took 5.5 to 20 µs. With it, most nodes' I/O threads ran and waited for 55 to 70% of the time, while they led from 7,000 to 23,000 calls a second.

**Wrong guess: that a send costs the same at any load.** Prices halved as the load rose, with warmer caches and code. So a light node looks dearer than it is, and differences are about doubled.
That suits a thread whose first tenth is a fixed cost, and we left it. It does make a ramp restless.

## Each step by itself

Simulated, 24 unequal nodes, 12 seeds, at `cb4ead0d` with `experiments/placement-steps.patch`. The placement of 0.3.0 has a median of 1,814 ms on 8 of those seeds.

| Without | Worst second, ms: median; most | Seeds over twice their usual second | Nodes that lead a slice: median; fewest |
|---|--:|--:|--:|
| Nothing | 110; 141 | 0 | 19; 15 |
| A price | 291; 18,934 | 5 | 21; 19 |
| Remembering it while idle | 205; 845 | 4 | 19; 17 |
| Standby: room kept by a hot range's followers | 110; 115 | 0 | 19; 18 |
| Cutting a slice at a time | 110; 137 | 0 | 18; 15 |
| Counting a workspace's slices again beside each other | 110; 153 | 0 | 13; 11 |
| Takers in other zones than the giver's | 127; 173 | 0 | 10; 9 |

On 24 real servers, `brief-slice.json`, in six sets of machines. Each cell is one run's worst second of the hot workspace, with the bare tail. All but the run marked † had complete, clean audits; it lacked one generator's report.

| Build | As it is | Cut at once | No standby |
|---|---|---|---|
| `125a082` | 1,548 (36) | | |
| Room and slices alone | 241 (37); 119 (34)† | | |
| ...with handovers without elections, and copies from followers | 103 (30); 307 (35) | 97 (31) | 811 (31) |
| ...with the new turn, waiting rule and rows | 194 (34) | 191 (37) | |
| ...with first come, first served | 86 (33) | | |
| ...and overload by busy time (`713567f6`) | 582 (36); 197 (32); 264 (33) | | |

Most of the runs that we checked had one to four generators that lost over a core to their hosts, the 307 among them. So single runs say little, except these:

- **Standby** gained nothing in the model, and its one real run without was by far the worst.
- **A slice at a time has not shown a gain** here, in the model or on machines. It did in earlier trials on 12 servers: 57 and 48 ms against 201 to 397. Once children stay until a taker
  accepts them, cutting them all at once may be as good, and would delete half of `Splitter`.
- Halving the pace of the spread gave 114 ms against 86. With `--turn-micros 2000` as well it gave 75, at 6% less CPU and a fleet's median 2 ms longer.

**The last row is the result, and misses the goal of four bare tails.** The 86 had a very quick hot leader, whose I/O thread ran and waited for 43% of the time. In the last row's runs
that was 60 to 90% before the split, and over 90% in it. Their slow seconds are the split's second and third, and those in which the leader flushes and merges. So what is left is the hot
leader's own headroom. We did not separate that from the last change, which makes such a leader hurry.

## What failed on the way

| Trial | What happened |
|---|---|
| Double a range's rate while its leader refuses | The doubled rate went with the range to followers and takers, and brief overloads made up to 14 copies. It now counts only in that leader's handovers |
| No patience on any node that has seen a split | Followers copied away what they had just been handed |
| Every slice weighs double, to spread them | 13 to 20 leaders: a quick node's second slice costs less than a slow one's first |
| Only the giver's own replica moves | With three zones the hot leader saw a third of the takers, and gave one node six slices. The model had the zones, but we saw it only in real logs |
| Even out stored load among unequal machines | Quick sets rightly store more. Leaving them alone took a node's peers from 3.2–6.8 to 2.0–3.8 |
| Overload means refusing | Once backlogs waited in the clients, a full node refused nothing, and spread a sudden workspace at its calm pace. Busy time now counts too |
| Copies rest on a full node | They rested 27 times as long as they worked on the very nodes that they would relieve. Mending that and followers' copies, together with first come, first served, took a sudden workspace's worst second from over 15 s to 4.4 |

Prices drift, so at rest a copy needs a gap of over half the mean. In 12 simulated seeds a settled fleet of 24 then copied 0 to 9 replicas in three minutes; a tenth a minute for each node would be 7.

## Longer holds, and trimming

Eight more runs of `brief-slice` at `5b9f3d51`, on one set of 24 servers, each pair alternated. All audits were clean, and the bare tail was 29 to 37 ms.

| Generators | Setting | The hot workspace's worst second, ms |
|---|---|---|
| 18, of which one lost three cores to its host | Trimming the native heap | 1,729, 334 |
| The same | That, and answers held for 8 ms instead of 2 | 4,227, 1,597 |
| The other 17 | No trimming | 142, 123 |
| The same | Trimming | 95, 268 |

The bad generator spoils the first four, but they give no reason to hold answers longer. Two pairs cannot tell whether trimming costs anything.
The run of 95 also had a second of 1,401 ms before the measured window, and the last four all had warm-up seconds of 1.5 to 3.9 s.

## Left

- A sudden workspace of 300,000 a second still takes 21 s to drain. Counting busy time as overload did not shorten that, and we have not traced why.
- A limit with 100 million keys of history, and servers slowed on purpose, have not been run.
- A new cluster's hot leader is slow for up to 6 s as its heap first grows. Touching memory costs these machines about 5 s for each GB.
- A price is not stored, so a slow machine that restarts is taken for a usual one until it has load.
- The `placement` package is a little smaller than it was, mostly by shorter constructors. `load` is half as large again.
