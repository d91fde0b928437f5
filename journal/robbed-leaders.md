# Leaving a robbed leader

## The problem

On a bad day a fifth of the rented servers lose over one of their four cores to their hosts. A server that is starved in one second is still so in the next in 59 to 88% of cases.
Such servers went on leading. The [slow-node rule](slow-nodes.md) needed 1.25 s and three times its peers' latency, and nearly exempted the busiest node.
A first cure stepped aside once 35% of 250 ms was stolen. It fired 30 to 213 times in a run of 24 servers, and did not help.

## What to measure

| Option | Verdict |
|---|---|
| The waits of calls | In a prototype it fired on healthy nodes, and saw a theft only after 0.4 s. |
| Stolen time alone | It misses throttling, a starved core, and hosts that hide their theft. |
| Late timers alone | It misses real theft. On a server that lost 1 to 1.5 cores, the latest wake-up of a second was only 5.8 ms. |
| The larger of the two, less the thread's own work | **It flapped on real servers**, with 161 handovers in a run in which no server lost a core. Two of them moved the whole hot range. |
| **The same, less waits for a core while the node's other threads ran** | Chosen. |

The fourth row was our wrong guess. We took a timer that is 3 ms late for a sign of an outside cause. But on four cores that also serve 50,000 packets a second, the decision thread was late for 10 to 50% of its time, and most on the busiest nodes.
One machine had warned of it: nodes confined to one core showed 30%. That design did bound the loss by the share of the cores that the process left idle, but on four cores that is most of them.

A second run traced four measures on 24 servers. These are percentages of a second, over all servers and seconds. About a third of the seconds came after the load had ended.

| Measure | Median | 90th percentile | 99th |
|---|--:|--:|--:|
| Late, and not running | 1 | 16 | 25 |
| **The same, less waits while its other threads ran** | 0 | 5 | 9 |
| The same, less all waits for a core | 0 | 5 | 8 |
| Stolen from a mean core | 0 | 2 | 16 |

Leaving out all waits would gain almost nothing more, and would hide a core that other programs starve.

## One rule

A handover is worth making once the leader has lost more than a follower would have, by what the handover costs. `LossHistory` asks that of every stretch of time that ends now, so it needs no fixed window.
Solved for the follower's share, it gives one figure that the leader has *proved*. A follower tells the *most* that it may be losing. Noise widens the distance between the two, so equal nodes do not trade ranges.

| The leader loses | The follower | Proved after |
|--:|--:|--:|
| 90% | 1% | 60 ms |
| 50% | 1% | 120 ms |
| 25% | 1% | 380 ms |
| 50% | 20% | 920 ms |
| One pause of any length | 0 | Never |

Timers see only about two thirds of a loss that comes in pieces of 5 ms. So in the simulation such a leader had left after 140, 200 and 300 ms on three seeds, where the goal was about 150.

| What else was needed | Why |
|---|---|
| The follower is asked first | Its heartbeat may be a second old, and all may have been robbed at once. The existing offer brings its present figures, so no message is new. |
| Its share counts up to three times | Hosts steal more from a busier machine. In one trace, two servers lost two to three times as much in their busiest seconds. |
| A second follower may be 3 points worse | Otherwise the first to qualify took ten ranges of eleven. |
| The share is held after a handover | An idle server shows little theft, and balancing would give the ranges back in half a second. |
| Losing half is not enough to be called slow | A slow node gives everything away, whatever the room, and takes nothing for 5 s. On the small rig one that had recovered stood idle while its two partners collapsed. |
| The successor announces itself only after such a handover | Doing so always would cost each taker of a slice one packet for every connection. That was reasoned, and not measured. |

## Measured

The load of `hot-split.json`, split 32 ways from the start and with no history, ran on eight nodes of an otherwise empty 32-core AMD EPYC VM. The builds before and after ran in turn, three times, and each fault hit the busiest leader.
The later build also has credits, crews and the shorter beat. The usual p99 was 10 to 20 ms, and every audit was clean.

| The fault's seconds, p99 in ms | Before | After |
|---|--:|--:|
| Frozen for 1 s, hot workspace | 194; 196; 158 | 18; 41; **112** |
| The same, neighbours | 14; 15; 272 | 38; 37; **112** |
| Robbed of half for 4 s, hot workspace | 36 68 62 12; 40 46 26 12; 30 39 23 11 | 24 18 13 11; 63 18 18 15; **54 48** 15 17 |
| Throttled to half for 4 s, its first two seconds | 58 36; 58 55; 64 30 | 19 10; 48 13; 37 12 |
| CPU for a decision, µs | 120; 134; 131 | 126; 131; 132 |

**The third run missed both goals**, which were 80 ms for a freeze and one slow second for a theft. Its VM waited longest for its cores, and its usual p99 was the highest. That would lengthen the allowed silence, but we did not trace it.
Two of the earlier build's frozen leaders seem to have led few neighbours.

The next figures are single runs of `variants/robbed-leader.json` at a quarter of its load, with six nodes on ten cores of a shared machine. The usual p99 was 10 to 25 ms, and every audit was clean.

| The second's p99 in ms, hot workspace and neighbours | Only the nodes' rules | With routers that follow, and credits |
|---|--:|--:|
| The busiest leader freezes, twice | 115 and 268; 110 and 264 | 69 and 47; 54 and 55 |
| It is robbed of half its time for 4 s | 33 and 29 | 41 and 29 |
| It is throttled to half for 4 s | 62 and 15 | 77 and 72 |

Only a fault's first second was slow. In a third run the machine's own host took 10 to 20% of every core. That run collapsed from its start, with waits of over 10 s, and no node stepped aside.

On 24 real servers, with the workspace spread thinly from the start, the worst second was 92 ms beside a bare tail of 27. Under full load only one server stepped aside, and its host was taking 20 to 25% of it.
Four did in the first seconds of their load, while their code was cold, and one as the load ended. In four later runs, servers logged a step aside 4 to 17 times, and in the one that we read the hot leader never did.
**All of those were good days.** No run had a server that lost a whole core for long, so the rule has not met a bad day on real servers.

## What it costs

At first a busy node read three CPU clocks every 4 ms, and `/proc/stat` every 20 ms. We guessed that this was nearly free. But on real servers the decision thread then ran for 36 to 41% of its time, where builds without it mostly had 35. Those builds differed in other ways too.
With cold caches on a crowded VM, the three clocks took 76 µs together and the file 95 µs, which makes 2.4% of a core. Before the code was compiled it was about four times that.

A calm node now reads the clocks only after a late timer and every 40 ms, and the file every 40 ms. By those prices that is 0.4% of a core, and 0.4% more for 50 late timers a second. The figures above are from before that change.

With the change, only the robbed node stepped aside in each of three runs on the empty VM. The theft's first two seconds had a p99 of 69 and 17, 21 and 15, and 42 and 41 ms. Before it they had 19 and 16, 36 and 16, and 86 and 17.
The last of the new runs had two slow seconds, and its VM waited three times as long for its cores. The saving has not been measured on real servers.

## The small rig

`bench` can now rob nodes and charge for packets. Its thief stops and resumes a process, which needs no privilege and works on any release. The prototype's real-time thread needed both root and pinned cores.

With `small-rig/bad-day.json`, 0.7.0's nodes show the real servers' collapse. The p99 went from about 45 ms to over a second in 11 of 30 seconds, and 2,343 ms at worst, with 97,000 refusals.
An earlier form of the file gave only 786 ms. When the compilers shared their node's one core, it was full before any theft, so they now run apart.

The rig is near its capacity, and stepping aside alone did not save it. Before credits, and while losing half still made a node slow, a run had a worst second of 4,522 ms. The machine's host was stealing time around then too.
The finished build has had no valid run of that file: in the one that we made, other programs had most of the nodes' cores.

## What now stands in the way

- When two of a range's three replicas are robbed, no leader helps, since a commit needs one of them.
- A follower's room is judged by a fixed capacity for each I/O thread, and by whether it is overloaded. Neither is a measurement of its spare time.
- A sync that the decision thread makes itself counts as lost time while it sticks.
- Only the decision thread's timers are watched. An I/O thread that alone is starved by another program does not show.
