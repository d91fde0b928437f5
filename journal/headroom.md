# Headroom: the hot workspace's worst second on small servers

## The problem

On 12 servers of 4 cores, `hot-split.json` had a worst second of 0.7 to 2.5 s at `dd9c820`, and 8.4 s on slow hosts. The goal is 100 ms. No queueing policy had helped, so
the plan was to do less work. Each step has its own entry, with each change measured by itself:
[frames](frames.md), [the call](decision-cost.md), [holds](holds-table.md), [turns](turns.md), [background threads](background-threads.md),
[the compilers](warm-up.md), [the quickest replica](quickest-replica.md), [the order of resends](resend-order.md) and [the generator](generator-cost.md).
This one has their sum. **The worst second is now 135 to 328 ms, and still misses the goal.** `dd9c820` was not run again on the same hosts.

## CPU

Three runs each, in turn on an otherwise idle 32-core AMD EPYC VM: 8 nodes with TLS and `-XX:ActiveProcessorCount=4`, in percent of a core. `hot-split.json` was cut to 30 s
with the split at 14 s, `fleet.json` at scale 0.06 to 20 s, and both were stopped before their audits. Each build ran under its own generator. The new one's
lanes need no waking, which on one machine spares the nodes some CPU too; we did not separate that share.

| | `dd9c820` | `be27414` | Share | Goal | With turns of 2.8 ms |
|---|--:|--:|--:|--:|--:|
| The hot leader's I/O thread | 76, 78, 78 | 52, 47, 48 | 0.62 | 0.6: **missed** | 49, 44, 49 |
| Its decision thread | 56, 49, 51 | 37, 34, 35 | 0.69 | 0.6: **missed** | 33, 30, 32 |
| A follower's | 40, 34, 36 | 29, 25, 26 | 0.74 | 0.6: **missed** | 23, 22, 22 |
| The median wait then, ms | 17.3, 17.0, 17.0 | 15.8, 15.2, 15.2 | | No longer | 17.0, 16.3, 16.8 |
| All I/O threads after the spread | 535, 538, 544 | 340, 316, 313 | 0.59 | 0.65 | 319, 309, 324 |
| The compilers, for 10 s after the split | 113, 140, 132 | 78, 55, 56 | 0.42 | 0.5 | 59, 52, 57 |
| All nodes under `fleet.json` | 930, 943, 897 | 656, 649, 604 | 0.70 | 0.7 | |
| Its median wait, ms | 6.5, 6.8, 6.5 | 7.5, 6.8, 6.8 | | No longer: **missed** | |

The whole workload, audited, at `4517866`, with `bench/threads/run` and `--rehearse 10`, gave much the same. The first run of `dd9c820` had a busy host.

| | `dd9c820` | `4517866` | Share |
|---|--:|--:|--:|
| The hot leader's I/O thread | 83, 74, 74 | 45, 49, 47 | 0.63 |
| Its decision thread | 63, 51, 51 | 33, 35, 33 | 0.65 |
| A follower's | 39, 35, 35 | 25, 26, 25 | 0.72 |
| All I/O threads after the spread | 544, 535, 534 | 339, 327, 311 | 0.61 |
| The compilers | 141, 114, 117 | 48, 64, 49 | 0.41 |
| The median wait, ms | 23.6, 16.6, 16.5 | 12.9, 13.1, 12.4 | |

On all 32 cores and without TLS, in turn with `ef508bb`, the worst second was 47, 54 and 33 ms against 221 (a busy host), 54 and 68.
A trial build shortly before that, offered 400,000 a second of `one-range.json`, fell behind after 17 s: p99 1,884 ms, at 9.6 µs a decision.
One thing looks worse: 256 single HTTP calls at once now reach 91,000 a second, where 0.1.0 had 144,000 on another machine. We guessed the longer turns, but `--turn-micros 200` gave only 96,000. It is not traced.

About 60% of a follower's decision thread is now the cost of its turns: frames to and from seven peers, timers, and waking. Apply is under a third. Turns of
2.8 ms would spend the whole gain in the median and still miss, at 0.63 and 0.64, so the default stayed. Fewer peers for a hot range's nodes is the lever not yet tried.

## Waits on separate machines

Eight generators of 8 cores, TLS, `--rehearse 10`. Every finished run had a clean audit and nothing undecided. The hosts differ between sets by as much as the builds do: the
first set's generators mostly lost under a twentieth of a core to their hosts, and some of the second's lost over a third.

| Build, on 12 servers of 4 cores | The split's second, ms | The worst second, ms |
|---|--:|--:|
| *First set of hosts, cut to 42 s:* most steps, as of the poll beat | 63 | 104, at a late handover to a quicker replica |
| ...with `-XX:PerMethodTrapLimit=0` | 59 | 61 |
| ...with background threads in the idle class, under a profiler | 83 | 246 |
| *Second set:* `8abf3c3`, three whole runs | 328, 257, 135 | 328, 257, 135 |
| ...with `-XX:PerMethodTrapLimit=0`, two generators' figures, not audited | 183 to 244 | 202 to 244 |
| ...`d5cd5f2`, likewise | 146 | 146 |
| ...with staggered handovers; the second run from one generator, not audited | 291, 420 | 291, 420 |
| ...at `--scale 1.5` (goal 500) | 479 | 1,614, during the copies |
| *8 servers of 8 cores* (goal 60): `8abf3c3`, three whole runs | 53, 199, 92 | 82, 199, 92 |

`fleet.json` at scale 0.06 had a p99 of 24 ms on the second set (goal 15), and about 19 on the first. [Turns](turns.md) has what shorter beats and higher priorities gave: 16.5 at best.
The tunnels that carry these machines' packets take as much CPU as the node.

## Where the split's second goes

A build that logged each step, in one run whose split's second was 112 ms. Times are from the leader's applying the split.

| ms | What happens |
|--:|---|
| 0 to 18 | The leader cuts the ledger in 4 ms, starts 31 children, and ends that turn |
| 16, 44 | The two followers apply the split |
| 49 to 62 | The leader has drained 21 children, and resigns them |
| 64 to 80, 123 | The followers begin to lead |
| 67 on | Calls that were held back arrive at once, unpaced. A successor's limiter is crowded, since it assumes only 40 answers a millisecond until it has shown more |

That first refusal also throws away the compiled `Frames.readRequests` and the limiter on both successors, for the rehearsal has no sockets. In the slower runs the
same gap is 150 to 190 ms, past the callers' timeout of 100, and 9,000 to 14,000 attempts are refused and back off.

**Wrong guess: that the handovers should go one by one.** Twenty milliseconds apart (`experiments/staggered-handovers.patch`), each range would be down only briefly
and the successors would warm up. It was no better, and in one run the next two seconds stayed over 200 ms. We think a slow leader cannot carry 32 groups at the whole load for half a second.
**Wrong guess: that the compiler's traps were the cause.** Turning them off did not help on the slow hosts.

Not tried, in the order we would try them:

1. Name the children's first leaders on all three replicas in the split's entry, so that there is no drain and no election. It needs a model check with old disks.
2. Tell a successor's limiter and pace what load is coming.
3. Rehearse the limiter and the frame reader when crowded.
4. Slow the copies that begin 2 s after the split while a node's threads wait for cores. Those seconds reach 60 to 240 ms.
