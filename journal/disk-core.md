# The core that serves the disk

## The problem

`hot-split.json` on 8 nodes of one 32-core VM had a worst second of 62 to 287 ms, as often before the split as in it.

We recorded every turn, sync, commit and background job over 4 ms, each collection, pause and deoptimization, and each thread's share of a core every 20 ms.
Six runs had worst seconds of 215, 47, 42, 111, 149 and 94 ms. We listed what else was slow in the 21 largest spells of slow calls of five of them.

| In how many of 21 | |
|---|--:|
| One decision thread, nearly always the hot leader's, took turns of 9 to 34 ms | 21 |
| ...while it ran for 70 to 88% of the time and waited for a core for 7 to 15%, with 10 to 20 cores idle | 21 |
| A collection ran on that node | 5 |
| A sync took over 8 ms, or a pause of the JVM over 3 | 0 |
| The generator lost 14 to 55 compiled methods, and lagged by 15 to 24 ms | The 3 longest |

The same thread usually needs half a core, and waits for 1% of the time. So it had less of a core than it seemed to.
[An earlier entry](generator-cost.md#why-one-machine-minds-the-disks-interrupts) had suspected the core that takes the disk's interrupts, and left it to the operator to avoid.
