# Keeping a light load in one lane

## The problem

Three nodes on one 32-core machine took 360 µs of CPU for a decision at 20,000 a second, three times what 0.5.0 did without [lanes](lanes.md).
They took 67,000 turns, made 15,000 syncs and sent 134,000 packets each second, and the ledger was under 5% of the profile. A lane takes turns as fast as its syncs end, so its cost hardly depends on its calls.
The goal was 130 µs with no worse a p99. [Rules for waiting](wake-ups.md#a-light-load-on-lanes-is-still-dear) had only traded waits for CPU.

## The options

| Option | Verdict |
|---|---|
| Found a cluster in its first lanes, and open no lane below 150,000 calls a second | A prototype took 198 µs against 450. It never packs again, does nothing for an existing cluster, and makes a new cluster's first peak wait for copies |
| That, and a beat of 0.35 ms for steady calls | 119, 124 and 128 µs, but a p99 of 8.3, 8.1 and 17.3 ms against 4.5 to 5.2 |
| The directory sets one number of lanes | Not built. It is seconds late, it stops while the directory is down, and nodes differ in size and load |
| **Each node judges its own lanes, and a range leaves a lane only if all its replicas' nodes agree** | Chosen. It needs one flag in the heartbeats, which 0.7.0 ignores |

A spare lane refuses balancing's offers and is left out of the means. It moves the ranges that it leads to an earlier lane, and the rule that pairs lanes fetches the followers.
[Lanes](../core/lanes.md#how-many-are-in-use) has the rule. These parts of it are less obvious:

- **Nothing is stored.** An empty lane is spare unless the load needs it, so a packed node restarts packed, and a new node does not draw ranges into lanes that it would then empty.
- **The wait grows with the records.** A lull is worth a copy only if it lasts, and the next peak must copy everything back. The size is taken when the lull begins, or a steady light load could outgrow its own wait.
- **An idle node packs nothing.** Calls that do not overlap each have a sync of their own in any lane.
- **A busy thread is no sign of need.** With single HTTP calls, turns are tiny and many. The first version would have opened a lane for them at 100,000 a second, or once the thread was 75% busy, and more lanes [make those calls slower](lanes.md#figures). It now takes 300,000, or turns of over 1 ms.
- **An opened lane is dealt ranges at once.** Balancing waits 3 s before its first copy. In the simulation all three lanes have ranges within 3 s of the rise. That time was not measured on real nodes.

## Figures

These ran in turn on an otherwise idle 32-core EPYC VM, with the command of a light load in [wake-ups.md](wake-ups.md#the-final-runs). The cluster is founded in three lanes, and packs during the warm-up of 12 s. Every audit was clean.

| | 0.7.0 | Packed |
|---|--:|--:|
| CPU a decision, µs | 378; 353; 362 | 165; 165; 162 |
| Median, ms | 1.82; 1.65; 1.66 | 1.74; 1.47; 1.80 |
| p99, ms | 5.3; 4.2; 4.6 | 6.4; 5.9; 6.9 |

**CPU fell by 55%, and both goals are missed.** The p99 is 1.8 ms worse, as it was with the prototype, and the cause is not traced. It was about the same in each timed second of an earlier run, so it is no single flush or move.
A fixed beat of 0.35 ms reached 96 µs in one run, with a median of 3.5 ms and a p99 of 9.5, and was not kept.

A load that comes suddenly finds one lane. Closed loops of HTTP batches began just after 300,000 single calls a second, so a second lane may have been open. Each cell is one second.

| Thousands a second | 1 | 2 | 3 | 4 | 5 | 6 |
|---|--:|--:|--:|--:|--:|--:|
| 0.7.0, its median run | 1,353 | 1,282 | 1,249 | 1,299 | 1,350 | 1,433 |
| Packed, three runs | 1,595; 1,477; 1,380 | 1,560; 1,275; 1,440 | 1,341; 1,237; 1,305 | 1,043; 1,252; 1,080 | 1,309; 1,333; 1,306 | 1,515; 1,386; 1,518 |

So the dip, which we put down to the copies, is up to a third for a second. Before ranges were dealt, one run stayed near 1,050 for eight seconds. These stores were young. Ranges of gigabytes take minutes to spread, which was not measured.

`hot-split.json` on three nodes, cut to 29 s and without blind resends, ran once each way:

| | CPU, µs | Usual second's p99, ms | The split's second, ms |
|---|--:|--:|--:|
| Three lanes | 127 | 11 to 15 | 245 |
| `--lanes=1` | 62 | 10 to 25 | 186 |

One lane would thus serve that workspace as well, for half the CPU. A node with a hot workspace still keeps its lanes, because the move itself was not timed and would fall into some second of that workspace.

## What stands in the way

A range that changes lanes copies its records, although they stay on one disk. If lanes could hand files to each other, both waits could be seconds at any size.
