# 0.8.0 on 24 servers

## The questions

One machine's packets are cheap, and nobody takes its cores. So only real servers can say whether these designs shorten the hot workspace's worst second:
[credits](credits-for-callers.md), [crews and thirds](crews.md), [leaving robbed leaders](robbed-leaders.md), [relays](relays.md) and [a shorter beat](short-beat.md). Those pages have their own runs. This one has the designs together, beside 0.7.0.

The rig is 24 servers of four cores and 18 generators of six, with TLS, under `brief-slice.json`. [Where the time goes](where-the-time-goes.md) has the method, and `experiments/rig` the scripts that watch and read a run.
Each build used its own generator, since the client's router is part of the product. The *steady* figures are those of the five generators that lost least to their hosts, and stand beside the merged ones.

## In turn with 0.7.0

The runs of each set of machines are in their order. Every audit was complete, with no violation and no wrong denial. Times are in ms.

| Set | Build | Worst second, merged | Worst second, steady | Usual p99, steady | Median, steady | Thousands of `busy` | Undecided | CPU a decision, µs | Bare tail | Servers and generators that lost a core |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| A | 0.7.0 | 1,028 | 175 | 64 | 23 | 5 | 0 | 88 | 38 | 0; 2 |
| A | f64606f0 | 6,193 | 2,195 | 77 | 32 | 57 | 69 | 92 | 35 | 0; 2 |
| A | 0.7.0 | 6,193 | 270 | 77 | 31 | 430 | 10 | 89 | 33 | 0; 3 |
| A | f64606f0 | 6,980 | 889 | 126 | 42 | 95 | 3 | 95 | 35 | 0; 3 |
| A | 0.7.0 | 5,538 | 2,408 | 79 | 32 | 765 | 0 | 87 | 34 | 3; 2 |
| A | f64606f0 | 2,195 | 1,851 | 103 | 34 | 17 | 0 | 90 | 40 | 3; 2 |
| A | ...and the thirds always settle | 459 | 164 | 74 | 30 | 0 | 0 | 92 | 35 | 0; 4 |
| A | ...with two slices at a time instead | 2,638 | 803 | 91 | 32 | 12 | 0 | 92 | 39 | 2; 2 |
| B | Settling, and a cap on takers | 2,048 | 2,146 | 94 | 32 | 6 | 0 | 92 | 39 | 2; 1 |
| B | 0.7.0 | 3,342 | 3,195 | 98 | 35 | 1,033 | 0 | 88 | 36 | 1; 1 |
| B | Two slices at a time | 1,004 | 991 | 95 | 35 | 12 | 0 | 91 | 35 | 2; 2 |
| C | Settling, and a cap on takers | 946 | 958 | 98 | 34 | 28 | 0 | 89 | 42 | 2; 2 |
| C | 0.7.0 | 3,047 | 950 | 78 | 30 | 425 | 0 | 88 | 36 | 1; 3 |
| C | Two slices at a time | 3,097 | 2,834 | 247 | 46 | 47 | 0 | 94 | 39 | 1; 2 |

**The three pairs show no gain.** In two of them the steady generators were worse off than on 0.7.0, and a decision took 4 to 7% more CPU. That led to four changes:

- The beat went back to 0.7.0's, since the shorter one took a hot leader's room.
- The clock readings that watch for theft were cut to a fraction.
- The thirds always wait for a second before they are cut further.
- No server is given slices beyond 1.15 times the mean load.

One build differs from itself by more than these builds differ, so single runs rank nothing. What holds in nearly every run is that the callers hear far fewer refusals.

## After those changes

These ran in turn on a fourth set of machines. The last run was fetched before one of its 18 generators had written its part, so its audit is incomplete and its CPU overstated. No audit found a violation.

| Build | Worst second, merged | Worst second, steady | Usual p99, steady | Median, steady | Thousands of `busy` | Undecided | CPU a decision, µs | Bare tail | Servers and generators that lost a core |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| 0.7.0 | 868 | 643 | 75 | 32 | 2,832 | 0 | 89 | 39 | 1; 2 |
| 4de3f252 | 299 | 291 | 88 | 29 | 181 | 34 | 87 | 31 | 1; 1 |
| 0.7.0 | 430 | 362 | 72 | 25 | 710 | 0 | 86 | 33 | 1; 1 |
| 4de3f252 | 1,057 | 844 | 88 | 32 | 5 | 0 | 90 | 34 | 1; 1 |
| 0.7.0 | 1,270 | 1,130 | 68 | 29 | 249 | 0 | 87 | 34 | 1; 2 |
| 4de3f252 | 309 | 301 | 69 | 25 | 0 | 0 | 95 | 34 | 1; 1 |

The new build won two pairs and lost one, so **no gain in the worst second is shown**, and the goal of three bare tails is far off. The refusals fell at least fifteenfold in every pair.
In the first pair both builds fell seconds behind in the untimed warm-up. Release 0.7.0 had caught up by its 13th second, and the new build only by its 26th. We did not trace that, or the 34 calls that it left undecided.

## With the split by steps, polls and shorter turns

The build is 2e6ef72d with a first form of the least credit, which equals the final one above 4,100 calls a second for each I/O thread. It has [the split by steps](split-by-steps.md), [polls](polls-of-replicas.md), [shorter turns](call-trace.md) and [less garbage](cost-of-a-call.md), which were not timed apart here.
Two sets of machines ran at once, one beginning with each build, and the rows of each are in their order. Every audit was complete and clean, and nothing was undecided.

| Set | Build | Worst second, merged | Worst second, steady | Usual p99, merged; steady | Median, steady | Thousands of `busy` | CPU a decision, µs | Leaders | Bare tail | Servers and generators that lost a core |
|---|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| E | 0.7.0 | 303 | 272 | 100; 81 | 33 | 489 | 91 | | 41 | 2; 5 |
| E | New | 823 | 183 | 122; 55 | 23 | 10 | 93 | 15 | 49 | 2; 8 |
| E | 0.7.0 | 1,737 | 1,294 | 99; 87 | 30 | 382 | 89 | | 48 | 1; 5 |
| E | New | 709 | 578 | 101; 77 | 30 | 0.4 | 94 | 16 | 43 | 1; 5 |
| E | 0.7.0 | 1,917 | 1,286 | 229; 208 | 39 | 737 | 91 | | 46 | 2; 2 |
| E | New | 259 | 181 | 60; 49 | 23 | 0.3 | 88 | 14 | 31 | 1; 3 |
| F | New | 395 | 395 | 78; 70 | 27 | 0.2 | 90 | 12 | 35 | 2; 1 |
| F | 0.7.0 | 893 | 721 | 92; 72 | 30 | 614 | 86 | | 43 | 0; 3 |
| F | New | 272 | 196 | 68; 57 | 28 | 0 | 86 | 9 | 41 | 4; 3 |
| F | 0.7.0 | 1,057 | 950 | 99; 82 | 27 | 242 | 88 | | 44 | 5; 4 |
| F | New | 153 | 123 | 57; 48 | 22 | 0 | 87 | 15 | 33 | 1; 2 |
| F | 0.7.0 | 498 | 434 | 78; 72 | 27 | 10 | 85 | | 33 | 2; 1 |

The new build won five of the six pairs on all generators, and all six on the steady ones. The median of the worst seconds fell from 975 to 334 ms, and from 836 to 190 on the steady generators.
**The goal of three bare tails is missed in every run:** the best has 3.7 on the steady generators. The bare tail was lower in four of the new runs than in their pairs, which may be luck or the fewer packets.

These ran once each on those machines, with clean audits:

| Case | Result |
|---|---|
| HTTP batches, once on each set | Everything was decided. The worst seconds were 6,881 and 2,089 ms, the usual p99 245 and 150, and the medians 63 and 51. |
| A history of 10 million keys, at 18f9c866 | The worst second was 578 ms, and 528 on the steady generators, at a bare tail of 44. |
| `long-holds.json`, cut to 70 s, at 18f9c866 | The worst second from the split on was 287 ms. The cold start was seconds behind until its 14th second, so the run's worst was 5,145 ms, and 17 calls were undecided. That build lacks the least credit. |

## What stood in the way before those changes

1. **The unsplit leader has no room.** At 130,000 attempts a second, its decision thread runs or waits for a core 65 to 90% of the time on all but the quickest machines, and its two I/O threads 105 to 125%. Any extra work then makes a queue.
2. **A reserve that takes over 100 ms is never heard.** That is the callers' timeout, and the late answer to an open hold may not be given to a resend. Each miss costs the timeout and a doubling pause.
   So when a node's mean attempt took 70 ms, the p99 was 800, and when it took 200 ms, the p99 was 2,200. This is inferred from traces of other runs, and 0.7.0 has the same cliff.
3. **A server that is given load is then robbed.** One went from 12,000 calls a second to 24,000, and its stolen time rose to 46% of a core.
4. **The usual p99 is two bare tails or more,** as on 0.7.0. Callers gather calls for up to 16 ms, and every thread waits for a core about as long as it runs.
5. **A caller's window is now 100 to 160 calls, where it was over 2,000.** A generator that has been robbed may catch up more slowly for that. It is not traced.

## Waiting for a core on an idle machine

A mean server is a third idle, yet its threads wait. We guessed that waking a halted virtual core was the cost, and that the scheduler's slices added to it.
One unsplit run of f12993c2 changed between four settings every five seconds, three times over.

| On the servers | The hot median; usual p99, ms | The fleet's | Stolen, % of a core |
|---|--:|--:|--:|
| Nothing | 28; 59 | 17; 50 | 7 |
| A loop of the idle class on each core, so that none halts | 66; 272 | 37; 109 | 55 |
| A slice of 100 µs for the node's own threads | 32; 49 | 17; 47 | 6 |
| Both | 73; 305 | 38; 101 | 55 |

**Polling lost badly.** These hosts take more from a machine the busier it is, as a quota would. The short slice changed nothing that we could see.

## Other trials

| Trial | Result |
|---|---|
| No speculation in the compiler (`-XX:PerMethodTrapLimit=0 -XX:PerBytecodeTrapLimit=0`), against deoptimizations at the cut | The leader lost its room before the split. The worst seconds were 4,981 and 9,699 ms, against 881 in the run between them. |
| Every group as HTTP batches | 0.7.0 left 1,548,231 calls undecided, all of the hot workspace. A build with credits left 72,656 in all groups, on other machines. A mean server's I/O threads are full in both. |
| One limit at 1,000,000 a second, spread by the service (`peer-hot.json`) | An early build with crews decided everything, with a usual p99 of 65 ms at a bare tail of 26. Its first 14 s were slow. |
