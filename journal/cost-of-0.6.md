# What 0.6.0 costs

This release replaced the rules for recovery, added reports and refactored the ledger. We timed it against 0.5.0 (044e1b12).

Each workload ran as `./tallyhall bench workloads/NAME.json --nodes 8 --report r.json`, three times in turn on each commit, with 0.5.0 first and no run left out.
The machine was an otherwise idle VM of 32 AMD EPYC cores, whose host had other tenants. "Held up" is how long its cores waited for the host's during a run, added over all of them.
Every run was complete, with no violation, no wrong denial and nothing undecided among 5.9 million keys.

## `hot-split`

| | 0.5.0 | 2fa32d38 |
|---|---|---|
| Decisions a second | 97,688, 97,687, 97,683 | 97,684, 97,684, 97,685 |
| CPU a decision, µs | 121, 113, 119 | 112, 119, 114 |
| The hot limit's p50, ms | 4.9, 4.2, 4.6 | 4.2, 4.6, 4.2 |
| Its p99, ms | 16, 14, 26 | 48, 86, 31 |
| Its p99 in the worst second, ms | 60, 34, 89 | 126, 299, 293 |
| Which second that was | 26, 23, 13 | 25, 22, 16 |
| The other limits' worst second, ms | 51, 26, 21 | 23, 18, 34 |
| Held up, s (with the harness below) | 125, 7, 39 | 3, 32, 5 |

The CPU is the same. The hot limit's tail is longer in all three of these pairs. The worst seconds come while the limit is one range, or as its split begins,
and the other limits do not share them. The host does not explain it, since it held up 0.5.0 more.

It may be chance. [The last release](cost-of-0.5.md) showed the same gap in one set of three pairs and not in the next two, and 0.4.0's own worst second ranged from 19 to 422 ms.
Nor is one range slower in `retry-storm`, which has the same rate and mix. What `hot-split` adds is 5 million earlier keys, their replay, hedges, more resends and a shorter timeout.

Three more pairs, in the same way:

| | 0.5.0 | eaabbba5 |
|---|---|---|
| CPU a decision, µs | 122, 107, 112 | 117, 121, 115 |
| The hot limit's p99, ms | 21, 14, 48 | 80, 16, 37 |
| Its p99 in the worst second, ms | 57, 124, 198 | 266, 33, 183 |

**Over the six pairs the p99 is longer in five, with medians of 19 and 43 ms, though the ranges overlap. The cause has not been traced.** In the last three runs of 0.6.0, every second above 40 ms came before the split.
The next step is a [watch on long turns](worst-second.md), with and without `history`.

## `retry-storm`

| | 0.5.0 | c3fab41f |
|---|---|---|
| Decisions a second | 97,776, 97,819, 97,812 | 97,806, 97,814, 97,814 |
| CPU a decision, µs | 90, 89, 85 | 88, 75, 84 |
| The hot limit's p99, ms | 3,654, 3,621, 3,375 | 3,555, 3,178, 3,752 |
| Its p99 in the worst second, ms | 4,391, 4,424, 3,850 | 4,096, 4,014, 4,555 |
| Its worst second from 10 to 19, before the move, ms | 46, 56, 49 | 30, 13, 23 |
| The fullest decision thread in those seconds, % of a core | 58, 55, 57 | 56, 50, 55 |
| The other limits' worst second, ms | 73, 87, 24 | 85, 27, 45 |
| Held up, s | 349, 353, 6 | 354, 1, 3 |

No cost stands out. The second pair is no fair comparison, since the host held up only 0.5.0.

## `last-drop`

| | 0.5.0 | 2c124a51 |
|---|---|---|
| Decisions a second | 97,725, 97,724, 97,709 | 97,725, 97,725, 97,719 |
| CPU a decision, µs | 128, 127, 115 | 124, 124, 122 |
| The hot limit's p99, ms | 40, 27, 69 | 29, 25, 47 |
| Its p99 in the worst second, ms | 69, 64, 143 | 53, 52, 121 |
| The other limits' worst second, ms | 39, 20, 39 | 30, 22, 42 |
| Held up, s | 113, 82, 2 | 41, 40, 8 |

No cost stands out, although half of this run is denials.

## Apply alone

The newer `experiments/ApplyHarness.java` was compiled against each build and run as its head says, with the arguments `100 40 1 0`. After each run of `hot-split`, two copies of each mix ran at once, on four cores each.
The figures are nanoseconds a command.

| Mix | 0.5.0 | 2fa32d38 | Medians | Bytes allocated a command |
|---|---|---|---|---|
| One workspace | 285, 346, 274, 287, 292, 314 | 300, 293, 332, 316, 282, 290 | 290, 297 | 163, 168 |
| 10,000 workspaces (`100 40 10000 0`) | 615, 554, 578, 489, 604, 598 | 491, 542, 634, 594, 552, 477 | 588, 547 | 184, 189 |
| Most commits above their holds (`-Dtimes=3`) | 367, 328, 341, 310, 335, 345 | 322, 332, 359, 367, 310, 310 | 338, 327 | 209, 217 |
| Only denials (`-Dlimit=1`) | 155, 148, 142, 141, 146, 142 | 153, 144, 157, 155, 147, 148 | 144, 151 | 144, 178 |

The digests of images and records are equal in all 12 runs of each mix. The ranges of the times overlap in all four, so the [loss of up to 10%](limit-kinds.md) seen on a crowded machine is not confirmed.
Denials may be 5% slower, which is 7 ns. Their 34 more bytes match the `Ask` that a request becomes when the budget is not free. We changed nothing.

## With the last features

`hot-split` again, three times in turn, after lanes, subjects, rates, plans and the new admission. Every run was complete and clean.

| | 62d9cf90 | 029e36fe |
|---|---|---|
| CPU a decision, µs | 112.9, 109.0, 105.6 | 121.0, 117.2, 118.9 |
| The hot limit's p50, ms | 4.3, 4.0, 3.8 | 4.5, 6.2, 4.1 |
| Its p99, ms | 44.8, 25.3, 15.0 | 58.1, 23.6, 41.5 |
| Its p99 in the worst second, ms | 158, 135, 39 | 287, 62, 191 |
| Which second that was | 19, 27, 12 | 25, 10, 22 |
| The other limits' worst second, ms | 29, 14, 21 | 21, 34, 27 |
| Held up, s (with the runs below) | 29, 12, 2 | 32, 195, 21 |

The CPU rose by 9%, and the ranges do not overlap. [The disk's core](disk-core.md) has what was then traced.

| On 029e36fe alone | |
|---|---|
| `bench/sign-ups`: ms; bytes of heap a workspace; the export, s | 4,067, 4,190, 3,896; 3,227, 3,339, 3,186; 15.3, 16.9, 14.6 |
| `experiments/lanes/measure.py http`: calls a second; p50, ms; CPU, µs | 78,103, 81,347, 76,451; 3.04, 2.90, 3.12; 134, 134, 135 |
| `median,lanes=1`, two runs: p50; p99, ms; CPU, µs | 1.47, 1.44; 4.6, 5.0; 164, 163 |
