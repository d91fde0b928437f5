# What the fixes of 0.7.0 cost

## At `0181ad88`

`./tallyhall bench workloads/hot-split.json --nodes 8` ran three times for each build, in turn, on a 32-core EPYC machine that ran nothing else. Each figure is the median, with the range in brackets.

| Figure | 0.6.0 | `0181ad88` |
|---|--:|--:|
| CPU for a decision, in microseconds | 119.6 (117.0 to 123.1) | 119.4 (118.0 to 120.3) |
| The hot workspace's p99, in ms | 13.2 (12.5 to 14.5) | 11.6 (11.1 to 14.5) |
| The p99 of its worst second, in ms | 33.5 (27.1 to 49.2) | 21.0 (15.5 to 28.3) |

The ranges overlap, so these runs show no cost. All six audits were clean. No fix was timed by itself.

Six drills ran once, shortly before that commit, on twelve cores of a crowded machine. `failover`, `roll` and `directory` passed.
`split`, `hot` and `grow` had clean audits, but ended incomplete, because a late step was skipped. They must be repeated on a quiet machine. `disks` and `idle` were not run.

## At `56ca2949`

The method is the same, and all twelve audits were clean.

| Figure | 0.6.0 | `56ca2949` |
|---|--:|--:|
| `retry-storm`: CPU for a decision, in microseconds | 91.6 (79.8 to 92.3) | 84.7 (84.5 to 86.2) |
| `retry-storm`: the p99 of the hot workspace's worst second, in ms | 4,129 (3,801 to 4,325) | 4,424 (4,080 to 4,653) |
| `last-drop`: CPU for a decision, in microseconds | 116.3 (115.8 to 132.7) | 124.9 (115.4 to 127.9) |
| `last-drop`: the p99 of the hot workspace's worst second, in ms | 51.7 (43.0 to 53.2) | 37.9 (27.9 to 64.5) |

## With wallets

The method is the same, and all twelve audits were clean. The host was crowded, so the rise for `last-drop` is not established.

| Figure | 0.6.0 | With wallets |
|---|--:|--:|
| `hot-split` at `c0c8cfea`: CPU for a decision, in microseconds | 117.8 (102.3 to 120.0) | 116.9 (113.5 to 120.3) |
| `hot-split`: the hot workspace's p99, in ms | 11.2 (10.6 to 18.8) | 11.1 (10.6 to 11.2) |
| `last-drop` at `dd0fe9e2`: CPU for a decision, in microseconds | 126.4 (123.3 to 131.3) | 137.2 (129.3 to 137.3) |
| `last-drop`: the hot workspace's p99, in ms | 44.3 (42.5 to 69.6) | 37.4 (34.8 to 40.4) |

## At `ca193b9e`

The method is the same, but `retry-storm` ran for 35 s and `hot-split` for 50 s. All twelve audits were clean, and no call stayed undecided. The ranges overlap, except for the neighbours' p99 in the storm. No fix was timed by itself.

| Figure | 0.6.0 | `ca193b9e` |
|---|--:|--:|
| `hot-split`: CPU for a decision, in microseconds | 108.4 (104.3 to 117.2) | 115.2 (111.0 to 116.0) |
| `hot-split`: the hot workspace's p99, in ms | 11.8 (11.0 to 12.1) | 12.3 (11.8 to 14.5) |
| `retry-storm`: CPU for a decision, in microseconds | 90.2 (72.2 to 94.8) | 92.0 (82.7 to 93.6) |
| `retry-storm`: the p99 of the hot workspace's worst second, in ms | 4,358 (4,096 to 4,686) | 4,063 (4,014 to 4,456) |
| `retry-storm`: the neighbours' p99, in ms | 10.7 (9.3 to 11.6) | 14.0 (11.7 to 17.2) |

## At `72921f39`

The method is the same, but `last-drop` ran for 25 s, and `variants/one-limit`, a plain charge, on three nodes. All audits were clean, and no call stayed undecided.

| Figure | 0.6.0 | `72921f39` |
|---|--:|--:|
| A plain charge: CPU for a decision, in microseconds | 87.7 (86.3 to 98.6) | 92.1 (88.7 to 99.3) |
| A plain charge: p99, in ms | 7.5 (6.4 to 8.5) | 7.1 (6.6 to 7.8) |
| `last-drop`: CPU for a decision, in microseconds | 135.6 (134.5 to 140.1) | 142.6 (139.3 to 143.6) |
| `last-drop`: the hot workspace's p99, in ms | 25.3 (22.5 to 34.6) | 33.5 (32.8 to 64.5) |
| `last-drop`: the neighbours' p99, in ms | 11.9 (10.8 to 13.3) | 15.1 (15.0 to 17.9) |

`last-drop` was slower in every pair. But the host was busier for the new build in every pair too, so these runs cannot separate the two.
The drills `failover`, `roll` and `directory` each passed once on both builds.

## The drills at `2a33c035`

The method is the same, and all twelve audits were clean. The new build passed all six runs. Release 0.6.0 ended incomplete twice: once its load was not even, and once the steps outlasted the load.

| Figure | 0.6.0 | `2a33c035` |
|---|--:|--:|
| `grow`: p99, in ms | 113 (113 to 134) | 111 (88 to 168) |
| `grow`: the longest wait, in ms | 1,458 (1,409 to 1,532) | 905 (877 to 2,884) |
| `hot`: CPU for a decision, in microseconds | 157 (149 to 166) | 164 (151 to 185) |
| `hot`: the hot workspaces' p99, in ms | 8.7 (8.7 to 10.4) | 8.6 (8.3 to 10.0) |

## A hundred nodes at `b62894d5`

The method is the same, with `--nodes 100 --scale 0.05 --library-resends --jvm-option=-Xmx512m`. The workload was `hot-split` for 35 s with shorter holds, and the hot workspace's leader was killed and restarted after the split.
All six audits were clean, and no call stayed undecided. The nodes alone took 25 of the 32 cores, so the waits are those of cold JVMs that are short of CPU.

| Figure | 0.6.0 | `b62894d5` |
|---|--:|--:|
| The hot workspace's p99, in ms | 1,221 (750 to 1,262) | 958 (836 to 1,155) |
| The neighbours' p99, in ms | 313 (291 to 492) | 465 (424 to 893) |
| The hot workspace's longest wait after the restart, in ms | 901 (872 to 1,049) | 1,532 (1,425 to 4,817) |

## At `b62894d5`

The method is the same, with `hot-split` at its full length, `retry-storm` for 35 s and `last-drop` for 25 s. All 18 audits were clean, and no call stayed undecided.
The later commits of 0.7.0 change the restore, the gateways' stored calls and what a new leader tells home. They were not timed.

| Figure | 0.6.0 | `b62894d5` |
|---|--:|--:|
| `hot-split`: CPU for a decision, in microseconds | 117.0 (108.6 to 119.6) | 115.5 (111.6 to 121.0) |
| `hot-split`: the hot workspace's p99, in ms | 22.4 (11.4 to 78.3) | 11.8 (11.2 to 18.4) |
| `retry-storm`: CPU for a decision, in microseconds | 87.8 (87.0 to 89.3) | 90.1 (84.9 to 98.6) |
| `retry-storm`: the neighbours' p99, in ms | 11.6 (9.1 to 19.8) | 17.4 (11.5 to 17.7) |
| `last-drop`: CPU for a decision, in microseconds | 135.0 (122.2 to 136.3) | 143.1 (134.9 to 143.5) |
| `last-drop`: the hot workspace's p99, in ms | 50.9 (28.0 to 144.4) | 43.5 (36.1 to 63.5) |

The host was much busier for 0.6.0 this time, so the lower waits are no gain. `last-drop` took 5 to 6% more CPU whichever build met the busier host, so that cost is probably real.
