# 0.9.0 on 24 servers

## The questions

One machine's packets are cheap, and nobody takes its cores. So only separate servers can answer these:

1. Where does the time go under `brief-slice.json`, at its load and at twice that, and did the fixes of 0.9.0 change it?
2. Do the I/O threads wait for a core because the decision thread keeps one to itself, or because there are two of them?
3. Does each change to the packets, the call's path, the start and the split shorten the hot workspace's worst second?

The rig is 24 servers of four cores in three zones and 18 generators of six, with TLS. [Where the time goes](where-the-time-goes.md) has the method, and `experiments/rig` the scripts that read a run.

## Before the work on speed

These are runs of d45ad635d, which has the fixes of 0.9.0 and no change for speed, on one set of machines. Every audit was complete, with no violation and no wrong denial.

| Run | The hot worst second, ms: merged; steady | The fleet's | Bare tail | CPU a decision, µs | Undecided |
|---|--:|--:|--:|--:|--:|
| 0.8.0 | 63; 57 | 57 | 24 | 81 | 0 |
| The fixes | 203; 172 | 127 | 31 | 84 | 0 |
| ...with `perf` on every server | 92 | 76 | 30 | 82 | 0 |
| ...with placement's debug log | 299; 283 | 64 | 26 | 82 | 0 |
| Twice the load | 3,506; 2,327 | 1,966 | 56 | 55 | 0 |
| ...with the compiler's and placement's logs | 14,025; 11,272 | 4,915 | 60 | 57 | 6,240 |

The table of the time is from the first run of each load. Figures for a machine are in percent of a core, over the timed seconds.

| | The plain load | Twice the load | The limit |
|---|--:|--:|--:|
| A hot call: typical, ms | 21 | 90 | 7.4 and 14.8, for two bare round trips |
| ...the slowest 1% of a usual second; of the worst | 43; 203 | 1,376; 3,506 | 31 and 56, the bare tail |
| Another workspace's call: the same three | 17; 45; 127 | 43; 194; 1,966 | The same |
| The start: half, 90% and all of the servers ready, s | 15.3; 15.6; 15.7 | 12.7; 12.9; 13.0 | There is no tail |
| A server's 400%: the node's own code; its system calls | 67; 33 | 87; 43 | About 8 and 16, at 7 µs a decision |
| ...the kernel, the tunnel and the probes | 132 | 146 | |
| ...waiting for the disk; stolen; idle | 15; 27; 121 | 8; 27; 86 | |
| Its I/O threads: running; waiting for a core | 41; 40 | 64; 67 | |
| Its decision thread: the same | 36; 21 | 39; 26 | |
| The unsplit leader's I/O threads; its decision thread, running | 57; 39 | 82; 68 | |
| An attempt inside its node, on average, ms | 10.5, of which the sync is 1.0 | 34, and 1.4 | About 5 |

A usual server read 14,000 to 19,000 frames a second from callers, with about 1.1 calls in each, and 1,600 from its peers. So callers make nine tenths of the packets.

**Why the last were last.** At the plain load the worst second was the split's second one, when the thirds are cut and handed over. Later slow seconds came when a slow server took slices.
At twice the load the unsplit leader had no room, and the whole range was handed to another server that had none either, which cost seconds. After the split each new taker was overloaded in turn, and ranges were still moving when the run ended.

## The threads' settings gain nothing

A third of each server is idle while its threads wait for a core, so we tried both suspects.

One run at 1.5 times the load changed the cores of all nodes' threads every 3 s. Three more gave a third of the servers each number of I/O threads, and rotated them, so that each machine ran each number once.

| | A mean attempt, ms: the median second; the 90th percentile | I/O threads: running; waiting | The node's CPU | Idle |
|---|--:|--:|--:|--:|
| The decision thread has its own core | 20.4; 44 | 56; 60 | 119 | 91 |
| Every thread may run anywhere | 21.3; 42 | 55; 58 | 118 | 94 |
| One I/O thread | 13.2; 19 | 34; 20 | 93 | 114 |
| **Two** | 12.1; 18 | 43; 45 | 101 | 117 |
| Three | 13.1; 21 | 45; 68 | 102 | 108 |

The I/O threads wait just as long when they may use the fourth core. The tunnel's process runs at a higher priority, and with its kernel workers takes about a core in short bursts. We infer that a thread waits behind those, and for a halted core to wake.
One I/O thread saves 8% of the CPU for a millisecond, but an unsplit leader at twice the load needs more than one. So both settings stay.

## Two trials that needed no build

| One run each | The hot median; usual p99; worst second, ms | The fleet's | CPU a decision, µs |
|---|--:|--:|--:|
| As shipped | 19.5; 41; 299 | 16.5; 42; 64 | 82 |
| The split names one server, so the slices stay on their three replicas | 19.6; 37; 74 | 15.3; 42; 69 | 77 |
| Turns of 4 ms | 49; 97; 169 | 20.2; 52; 136 | 66 |

Spreading further than the load needs costs CPU, and brings the later slow seconds. A fifth of the CPU is the cost of turns, but a hot leader cannot afford long ones.

## The changes, one after another

These ran once each on a second set of machines, so they show mechanisms and rank little. Every audit was complete, with no violation and no wrong denial. *Past* means that over 1% of a second's calls passed their deadline of 15 s.

| Build | Load | The hot worst second, ms | The fleet's | Undecided | CPU a decision, µs | Bare tail |
|---|--:|--:|--:|--:|--:|--:|
| [The split stays on its crew](spread-or-stay.md) | 2 | 10,617 | 541 | 224 | 52 | 37 |
| ...and the first form of [the long pace](full-io-threads.md) | 2 | Past | 197 | 68,047 | 56 | 44 |
| | 1 | 125 | 68 | 0 | 77 | 24 |
| ...and [runs of calls](floor-of-a-call.md), and a shorter rehearsal | 2 | 3,146 | 255 | 0 | 52 | 38 |
| | 1.5 | 541 | 334 | 0 | 62 | 33 |
| | 1 | 91 | 67 | 0 | 80 | 23 |
| That build with no long pace | 2 | Past | 741 | 36,050 | 53 | 41 |
| ...or with a beat of up to 4 ms on a full server | 2 | Past | 1,012 | 29,458 | 56 | 44 |
| ...or with `-XX:PerMethodTrapLimit=0` | 1 | 119 | 81 | 0 | 83 | 23 |

**Keeping the slices on their crew saved the other workspaces, and sank the hot one.** All three decision threads stayed over 80% busy, since each still applied every slice. Callers whose reserves came late then polled the replicas, up to six million times in a run, and that kept the threads full.
That led to three more changes: a full crew gives slices away, polls are answered in runs, and the long pace is given only where the I/O thread is the queue.

With the third build, all 24 servers also lost power under the plain load, and started 2 s later. The backlog was gone 17 s after their start, and 9,898 calls were undecided. Release 0.8.0 left 155,801 undecided in one run on other machines.

## In turn with 0.8.0

The new build has the code of 048bde0a3. These ran on a third set of machines, and each new run came just before its pair. Every audit was complete, with no violation and no wrong denial.

| Load | Build | The hot worst second, ms: merged; steady | The hot median; usual p99 | The fleet's worst second | Undecided | CPU a decision, µs | Bare tail | Servers and generators that lost a core |
|---|---|--:|--:|--:|--:|--:|--:|--:|
| Plain | New | 122; 119 | 23; 48 | 194 | 0 | 80 | 27 | 2; 3 |
| | 0.8.0 | 105; 97 | 20; 41 | 232 | 0 | 76 | 27 | 4; 1 |
| | New | 95; 93 | 25; 47 | 243 | 0 | 77 | 27 | 4; 4 |
| | 0.8.0 | 134; 130 | 22; 57 | 93 | 0 | 82 | 27 | 1; 3 |
| | New | 80; 78 | 21; 40 | 93 | 0 | 79 | 28 | 2; 2 |
| | 0.8.0 | 80; 75 | 21; 46 | 127 | 0 | 80 | 27 | 2; 2 |
| Twice | New | 428; 426 | 32; 92 | 379 | 0 | 50 | 40 | 0; 2 |
| | 0.8.0 | 4,424; 4,047 | 68; 748 | 1,401 | 0 | 55 | 54 | 0; 1 |
| | New | 1,155; 770 | 43; 162 | 492 | 0 | 50 | 48 | 2; 2 |
| | 0.8.0 | 10,879; 9,306 | 59; 1,077 | 1,925 | 133 | 55 | 59 | 2; 2 |
| | New | 10,289; 6,914 | 136; 6,570 | 692 | 1,279 | 52 | 52 | 3; 2 |
| | 0.8.0 | 2,753; 2,015 | 75; 707 | 2,523 | 0 | 55 | 61 | 3; 1 |

**At the plain load no gain is shown.** The median worst second is 95 ms against 105, or 3.5 bare tails against a goal of 3, and the CPU is the same.
**At twice the load the other workspaces gained in every pair,** and their median fell from 1,925 ms to 492. The hot workspace won two pairs and lost one, and its median fell from 4,424 ms to 1,155. In the lost pair it was seconds behind from second 20, long before its split.

This is where the time goes now, from the second new run of each load.

| | The plain load | Twice the load | The limit |
|---|--:|--:|--:|
| A hot call: typical, ms | 25 | 43 | 6.7 and 12.7 |
| ...the slowest 1% of a usual second; of the worst | 47; 95 | 162; 1,155 | 27 and 48 |
| Another workspace's call: the same three | 17; 47; 243 | 36; 160; 492 | The same |
| The start: half, 90% and all of the servers ready, s | 14.4; 14.9; 14.9 | 15.8; 16.2; 16.3 | There is no tail |
| A server's 400%: the node's own code; its system calls | 61; 31 | 79; 40 | About 8 and 16 |
| ...the kernel, the tunnel and the probes | 124 | 140 | |
| ...waiting for the disk; stolen; idle | 15; 43; 121 | 9; 40; 89 | |
| Its I/O threads: running; waiting for a core | 39; 38 | 59; 62 | |
| Its decision thread: the same | 34; 20 | 36; 27 | |
| An attempt inside its node, on average, ms | 11.1, of which the sync is 1.1 | 26, and 1.5 | About 5 |

The worst seconds of the three plain runs came 6 to 10 s after the split began, and no longer at its cuts. We did not trace them. At twice the load the second run's came while slices left the crew.

## What stands in the way

- **The unsplit leader has no room at twice the load.** A quick machine's decision thread runs for 50 to 66% of its time at 260,000 attempts a second, and a slow one's for over 80%. Then the range falls behind, whatever placement does. [A call's cost is flat](floor-of-a-call.md), and the path with no object for each call was not built.
- **Callers' packets are at their least.** A connection of the fleet has about one call in a frame, so [fewer packets need longer waits](full-io-threads.md).
- **A fifth of the CPU is the cost of turns,** and longer ones lengthen every wait.
- **The tunnel and the host take a third or more of each machine,** and the node's threads wait behind them wherever they run.
