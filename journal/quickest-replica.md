# A hot range is led from its quickest replica

This rule has since been replaced by [placing by room](room.md).

On 12 VMs of 4 cores, whose processors differ twofold, the machine that led the unsplit range decided a run of `hot-split`. Its
decision thread took 26% of a core on the quickest and 65 to 77% on the slowest, where the worst second was 2,605 and 5,505 ms
against 35. The most that placement can gain is that ratio, and only if one of the range's three replicas is quick.

## What to compare

Only the last was built. The reasons against the second are argued, not measured.

| Measure | For and against |
|---|---|
| Busy time | It follows the range to whichever node leads, and [flapped](replica-sets.md#busy-time) |
| CPU time for an applied command | Real work, and the same on all three. But a follower decodes as it applies, and a leader answers as it applies and has already loaded the lines that it needs. That bias could be as large as the fifth that decides, and would shift with every change to apply |
| **A fixed piece of work** (`FixedWork`), four times a second on the decision thread | The same in every role, and nothing on the request path. It does not see a slow memory or kernel |

It took 38 to 50 µs in nine samples of ten, on a 32-core VM at a load of 65. The others were interrupted, so a node tells its peers the median of 11.
It is 64 short calls because those are compiled by the seventh sample.

## When to hand over

The first version handed over whenever a follower had been a fifth quicker for 2 s. Three runs on the 12 VMs, of builds that
differed in their compiler settings:

| The successor's time, of the leader's | When | That second's p99, ms | The seconds before | The seconds after |
|--:|---|--:|--:|--:|
| 70% | Second 10 | 104 | 36 to 53 | 37 to 48 |
| 79% | Second 21 | 61 | 36 to 60 | 36 to 39 |
| 79% | While the history was loaded | | | |

Each range moved once and stayed. But we had taken a machine's speed for constant. It drifts, so a small difference crossed the line in
mid-run, and the handover was that run's worst second. By then other work had cut the leader's thread to about 40%, so there was little to gain.

A range is now handed over in its first 5 hot seconds, or later if its leader is over 70% busy. The taker keeps it for ten minutes,
whatever the speeds or the balance say. This rule has been tested in simulation only (`QuickestLeaderTest`).

## Not built

| Idea | Why not |
|---|---|
| A hot range's followers give away the ranges that they lead | Its leader does already, by ordinary balancing. On a follower they are a tenth of what it leads after the split, and the neighbours' p99 was 13 ms before it. It would take some 36 copies |
| Sharing a split's children by speed | With two followers at 0.7 of the leader's speed, each would lead 29% in place of 33%, for 3 s |
| Copying a hot range to a quick node that has no replica | The copy has all its history, and burdens the leader for longer than a split does |
