# Background threads that give way

Figures are from a 32-core AMD EPYC VM that other work kept at a load average of 35 to 75. They rank the options and say little more.

## The problem

On servers of four cores, the hot leader's I/O and decision threads looked 60% busy and were full: they spent another 15 to 45% of their time
waiting for a core. Just after a split the optimizing compiler, merges and the collector all want one too. No caller waits for those threads.
The limit is plain: two threads at 60% need 1.2 of 4 cores, so they need never wait.

## Options

`experiments/give-way.c` runs two threads that are 60% busy beside four that never rest, on four cores, for 1.5 s. A round's lateness includes the
timer's own. In the last two columns eight more threads of usual priority compete, as on a crowded host.

| The background's priority | A round's lateness at p99, two runs, ms | Crowded: the background's share of a core | Crowded: its longest wait, ms |
|---|--:|--:|--:|
| Usual | 6.0, 4.2 | 30% | 32 |
| **Niceness 10** | 1.5, 1.5 | 5% | 148 |
| Niceness 19 | 1.4, 1.5 | 1% | 812 |
| The idle scheduling class | 1.3, 1.5 | 0% | 1,199 |
| Usual, with slices of 0.5 ms for the busy threads | 4.3, 4.0 | | |
| Niceness 10, and those slices | 2.5, 3.0 | | |

The idle class had the least mean lateness: 13 to 18%, against 33% at niceness 10 and 35 to 39% as usual. It lost on the last column. Every pause of the JVM waits for
each thread that is running Java or is inside the VM, so a compiler or merge that goes a second without a core stops the whole node for that second. On a
server of its own the pause frees the cores and nothing happens, but a node cannot know that it has one. Nor can it take the setting back when it sees trouble:
leaving the idle class, or lowering niceness, needs a privilege.

One run on twelve servers of four cores put the same threads in the idle class. Its worst second was 246 ms against 104, but a profiler ran in it too.

Short slices (`sched_setattr`) looked like the ideal, since they starve nobody. They did nothing for the tail.

## What was built

`BackgroundThreads` adds 10 to the niceness of the optimizing compiler, the old generation's collector, merges, heap growth and the later rounds of
the [rehearsal](warm-up.md). It finds them by name in `/proc`, and does nothing where that is missing. The quick compiler keeps its priority, because it is the way out
of the interpreter. So do the young collector, without which allocation stalls, and the flush thread, which writes the node's own file.
The JVM's `CompilerThreadPriority` was no use: it covers both compilers and no collector.

**The cost.** With more runnable threads than cores, the longest time to reach a pause was 8 to 34 ms on eight nodes at a load average of 55, against 2 to 17 for `dd9c820` at 64. In
runs whose load collapsed it reached 99, 115 and once 312 ms. Those runs do not show which thread was late.

## Snapshots

They now come [from a follower](background-work.md), and merges rest as a node fills up.

A snapshot's chunks were encrypted, written, read and decrypted on the decision thread, and the sender is the hottest node. The bulk lane's connections now belong to
a thread named `bulk`. In the 10 s after the split of `hot-split.json` it used 42 to 84 ms on each node, which is 2 to 5% of what the decision thread used.

Receiving stays where it was. Joining frames, decrypting and the snapshot's own code together took 5 to 10% of that thread in those 10 s, which is under 2% of a core and includes all
urgent traffic. Both lanes share a port, so a node learns a connection's lane only after TLS, and would have to move the live connection between threads. Encoding a chunk
costs the sender 0.3 to 1.1% of the thread.
