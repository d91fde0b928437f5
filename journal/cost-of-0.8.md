# What the fixes of 0.8.0 cost

`./tallyhall bench workloads/hot-split.json --nodes 8` ran three times for each build, in turn, on a 32-core EPYC machine that ran nothing else. Each figure is the median, with the range in brackets.

| Figure | 0.7.0 | `352a99f8` |
|---|--:|--:|
| CPU for a decision, in microseconds | 123 (115 to 126) | 119 (116 to 120) |
| The hot workspace's p99, in ms | 24.4 (17.9 to 37.1) | 20.2 (11.7 to 28.3) |
| The p99 of its worst second, in ms | 64 (35 to 65) | 40 (17 to 50) |
| Seconds that the cores waited for their host | 215 (103 to 275) | 130 (4 to 211) |

All six audits were clean. The ranges overlap, and the host took more time from 0.7.0, so these runs show neither a cost nor a gain. No fix was timed by itself, apart from [a denial's wait](retry-after.md#through-every-interface).
