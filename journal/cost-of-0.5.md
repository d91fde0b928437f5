# What the fixes of 0.5.0 cost

`./tallyhall bench workloads/hot-split.json --nodes 8`, on one otherwise idle machine of 32 AMD EPYC cores, three times in turn on 2c79a2a2 (0.4.0) and a9224ce3.
That build has the fixes to disks, time, identity and tokens, and not those to claims and censuses. Every audit was clean, with nothing undecided, at 97,700 decisions a second.

| | 0.4.0 | a9224ce3 |
|---|---|---|
| CPU a decision, µs | 113, 108, 105 | 115, 108, 106 |
| The hot limit's p99, ms | 21, 15, 12 | 166, 29, 18 |
| Its p99 in the worst second, ms | 100, 33, 37 | 705, 274, 58 |

The CPU is the same within the noise. The waits were longer in each pair, and the cause has not been traced. The first thing to try is the
[padding of log frames](bugs/all-logs-damaged-goes-on.md), which writes at least 4 KiB for each sync and so brings checkpoints sooner.
