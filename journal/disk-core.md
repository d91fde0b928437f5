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

## The options

| Option | |
|---|---|
| Tell operators to use `taskset` | The manual did, and our own measurements forgot it |
| Keep the whole process off that core | A node that `bench` restarts would inherit one core fewer, and merges can use that core well |
| Pin each decision thread | One run, below. Two nodes must then agree on their cores |
| **Move only the threads that callers wait for, and only while the disk is busy** | Chosen. `DiskCore` reads `/proc/softirqs` twice a second |

It acts when one core serves over half of the disk's interrupts, at 5,000 a second or more, and the process has at least eight cores. `bench` does the same for its generator.

## What was left then

One traced run each of the first 40 s, without the audit, on another such VM, in this order. All have `DiskCore`. The last four also had `-XX:PerMethodTrapLimit=0` in the generator.

| | Held up by the host, s | The worst second, ms | Nodes' cores before; after the split | The hot p50 before; after, ms |
|---|--:|--:|--:|--:|
| Defaults | 77 | 34 | 9.8; 13.8 | 6.1; 6.1 |
| A beat even while cores are idle | 52 | 34 | 9.3; 14.2 | 6.3; 5.4 |
| A beat of 0.6 ms | 2 | 16 | 7.7; 13.3 | 5.3; 4.9 |
| Decision threads pinned | 2 | 18 | 9.3; 12.8 | 5.1; 4.2 |
| A beat even while cores are idle | 1 | 21 | 8.3; 13.7 | 6.3; 4.1 |
| A beat of 0.6 ms, and two I/O threads in place of four | 1 | 56 | 6.6; 9.7 | 8.6; 4.1 |

Two more runs lost their figures to our script. One of them was the only one without `DiskCore`, and its host held it up for 180 s. **So we never caught a slow thread on that core.**
The evidence is that the long spells are gone, in which the thread waited for a tenth of its time on a half idle machine.

- **The split's first 60 ms** are now the usual worst. The hot decision thread runs for 70 to 88% of them, and waits for none. It handles the settings' change, offers and steps of moves in code that is cold or [was never rehearsed](warm-up.md#the-hot-ranges-own-path).
  On separate servers the repeated steps of moves took about 4% of a core, mostly as JSON, which is now remembered.
- **A collection on the hot leader** makes one turn of 6 to 13 ms, or 22 on a busy host.
- **The 56 ms** were a stall of the one disk, for 36 to 44 ms on all eight nodes.
- **Having no beat costs a core before the split, and gains the hot workspace nothing.** Its followers took a turn and a sync for each frame. A node with more than two peers now keeps a beat of up to 0.6 ms.
- **Four I/O threads cost 3.5 cores more than two** once the load is spread, probably since each is woken in every turn for two or three calls. But the hot leader needs them. A number that follows the load would have to move open connections, and was not built.

## The full runs are still owed

We ran 62d9cf90 and 9bf6f3e0 three times in turn, whole and audited. That VM's host held it up for 1,300 to 2,000 s in each run, about as long as it let it run, and both builds fell seconds behind.
The older left 145,816 and 3,342 requests without a final answer, and once ran out of time. The newer left 378,716, 6,618 and 475,081. The five audits found no violation.

Those runs say nothing about the worst second on a sound machine, or about whether the [9% of CPU](cost-of-0.6.md#with-the-last-features) has been won back. Having no beat explains only about a third of that rise.
In two of the newer build's runs the old generation's collector showed a wait of about 30 s for a core, which we have not traced.

## With all the changes

[In turn with 0.5.0](figures-of-0.6.md#a-split-on-one-machine), with clean audits, the worst second was under 25 ms in two runs of three. The median rose by about a third and the CPU by 9%.
The host held the new build up by 124, 21 and 53 core-seconds, and the old one by 31, 3 and 5. Which change bought what was not timed.
