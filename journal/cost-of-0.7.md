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
