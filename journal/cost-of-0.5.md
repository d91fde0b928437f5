# What the fixes of 0.5.0 cost

`./tallyhall bench workloads/hot-split.json --nodes 8`, on one otherwise idle machine of 32 AMD EPYC cores, three times in turn on 2c79a2a2 (0.4.0) and 368b0393, after one run of each that is left out.
Every audit was clean, with nothing undecided, at 97,700 decisions a second.

| | 0.4.0 | 368b0393 |
|---|---|---|
| CPU a decision, µs | 106, 105, 105 | 109, 105, 106 |
| The hot limit's p99, ms | 32, 15, 11 | 69, 63, 46 |
| Its p99 in the worst second, ms | 65, 53, 23 | 175, 162, 258 |
| The other limits' worst second, ms | 49, 16, 19 | 41, 12, 19 |

The CPU is the same within 1%. The hot limit's waits were longer in each pair, as they had been at a9224ce3 (705, 274 and 58 ms against 100, 33 and 37). The slow seconds come while it is one
range at 80,000 a second, and the other limits do not share them. The cause has not been traced. The first thing to try is the
[padding of log frames](bugs/all-logs-damaged-goes-on.md), which writes at least 4 KiB for each sync and so brings checkpoints sooner.

The same at 05f26612, with no run left out. Every audit was clean, with nothing undecided.

| | 0.4.0 | 05f26612 |
|---|---|---|
| CPU a decision, µs | 113, 117, 113 | 115, 119, 114 |
| The hot limit's p99, ms | 17, 15, 12 | 26, 13, 23 |
| Its p99 in the worst second, ms | 202, 23, 29 | 175, 33, 68 |
| The other limits' worst second, ms | 19, 22, 21 | 17, 20, 38 |

The CPU is 2% more in each pair. This time the waits' ranges overlap.

The same at 76c5cda0. Every audit was clean, with nothing undecided.

| | 0.4.0 | 76c5cda0 |
|---|---|---|
| CPU a decision, µs | 119, 109, 114 | 120, 111, 111 |
| The hot limit's p99, ms | 137, 11, 14 | 61, 12, 21 |
| Its p99 in the worst second, ms | 422, 19, 28 | 202, 49, 41 |
| The other limits' worst second, ms | 37, 15, 28 | 17, 15, 48 |

No difference stands out from the spread. Single fixes were not timed.

The same at 7a4aac2c, which has the release's code. Every audit was clean, with nothing undecided. The host held up the second run of that build the most.

| | 0.4.0 | 7a4aac2c |
|---|---|---|
| CPU a decision, µs | 119, 110, 118 | 115, 102, 111 |
| The hot limit's p99, ms | 16, 12, 18 | 14, 71, 14 |
| Its p99 in the worst second, ms | 37, 36, 43 | 156, 148, 48 |
| The other limits' worst second, ms | 33, 16, 42 | 22, 180, 13 |

## `retry-storm` and `last-drop`

On 8 nodes in the same way, at 6e9a55cf. Every audit was clean, with nothing undecided among 5.9 million keys.

| | 0.4.0 | 6e9a55cf |
|---|---|---|
| `retry-storm`: CPU a decision, µs | 96, 83, 90 | 97, 85, 87 |
| The hot limit's p99, ms | 3,785, 2,818, 3,195 | 3,916, 2,916, 3,391 |
| The other limits' worst second, ms | 73, 28, 19 | 64, 42, 50 |
| `last-drop`: CPU a decision, µs | 128, 127, 129 | 129, 129, 128 |
| The hot limit's p99, ms | 23, 21, 27 | 33, 34, 32 |
| Its p99 in the worst second, ms | 33, 31, 82 | 112, 81, 63 |
| The other limits' worst second, ms | 24, 25, 41 | 49, 18, 36 |

The CPU is the same. The hot limit's p99 is longer in every pair: by 3% to 6% in the storm, and by 6 to 13 ms in `last-drop`. The cause has not been traced.
