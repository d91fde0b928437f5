# From seconds to milliseconds in the worst second

Figures are single runs on a 32-core AMD EPYC VM with 8 nodes and the generator, on a 28-second cut of `hot-split.json` unless a line
says otherwise. [docs/performance.md](../docs/performance.md) has the repeated, full runs.

## The problem, and the wrong diagnosis

The worst second's p99 was 244 to 3,228 ms against an aim of 10. We had blamed a full machine: 15 cores for the nodes, half of them in
the kernel. That was wrong. The machine was 40% idle, the median was 2.5 ms, and the bad seconds came at random, long before the split too.
A median that good with a tail that bad means stalls, and CPU profiles cannot see a thread that is not running.

What found them was a watchdog that printed the decision thread's kernel and Java stacks whenever a turn passed 5 ms, merged with slow
syncs and slow I/O rounds from all nodes on the run's own clock. Every cause below was read off that list.

| Step | Worst second, ms |
|---|--:|
| Start (full workload) | 3,228 |
| Nodes' heaps fixed and touched; the generator's 16 GB touched but free to grow | 680 |
| The generator's heap fixed too | 352 |
| Peers' sockets on the decision thread, paced turns, nodes' heaps growing on demand again | 791 |
| No traps for branches not yet taken | 44 |
| Heap grown ahead of need, two compiler threads | 12.7 |
| Flat pages of holds, a longer rehearsal, smaller syncs (full workload) | 9.3 |

## A first touch of memory

A C loop showed a fresh page of a virtual machine costing 0.3 to 0.5 s a gigabyte, and 2 s where the host had taken the memory back: 4 ms for one
huge page. **The generator was the largest cause.** Its collector was allowed 62 GB, so it never reused a page, and its lanes lagged by up to
570 ms, which the report rightly counted as waiting. That also explains why 354,000 a second had looked like the limit at 10 ms: with a
touched heap the same nodes held 800,000. `HeapRoom` now touches what a run needs and holds the collector to it.

In the nodes, turns stalled for 18 to 210 ms at allocations, the one that we caught in the kernel inside `fallocate`: ZGC growing its heap, 32 MB at
a time for an array over 256 KB.

| Option | Result |
|---|---|
| A fixed, touched heap by default | Ends it, but an idle node must fit in 256 MB |
| A smaller target, so that less growth is needed | Collections back to back just as moves began |
| A background thread grows the heap by 8 s of allocation | **Collapsed**: it took its own slow pass for 250 ms, overstated the rate tenfold, and ran the heap to 13 GB |
| The same, timed properly, only up to 1 GB, and as soon as a node is busy at all | Chosen. The growth happens at low load, before a split can send more |

Snapshot chunks, frames and the table made on a flush were also cut to under 256 KB. Generational Shenandoah and G1 with huge pages took 9%
and 14% less CPU than ZGC on `peer-hot.json` at 800,000 a second, with a like tail; ZGC stays for the reasons in
[collector-and-transport.md](collector-and-transport.md).

## Compiled code thrown away

The first refusal, move or letter took a branch that the compiler had replaced by a trap, and the hot path ran interpreted for hundreds of milliseconds.
`PerMethodTrapLimit=0` had been tried and dropped as useless, because the memory stalls hid its effect. Two causes that each ruin the same
second cannot be found one at a time by watching that second. Type speculation is off for the same reason, and there are only two compiler threads,
since eight JVMs with twelve each took the cores from the decision threads during moves.

## Wake-ups

A thread's sleep and wake-up cost about 20 µs here, and the nodes made 300,000 a second.

| Design | Nodes' CPU a decision, µs | p50, ms |
|---|--:|--:|
| A thread for peers, turns every 200 µs | 124 | 2.2 |
| Peers on the decision thread, no pacing | 120 | 1.6 |
| The same, turns every 560 µs, and I/O threads polling every 360 (commit `680353d`) | 96 | 4.3 |
| The same, turns every 350 µs, I/O threads woken as needed | 96 to 109 | 2.6 to 3.1 |

Polling I/O threads made half as many wake-ups and used as much CPU (4.1 cores against 4.4), since a timer costs more than a packet's wake-up. So
only the decision thread is paced. The gap follows the number of peers, because that is what a turn's fixed cost follows, and no setting has to
be found for a large cluster. `O_DIRECT` for the log was measured in C: 42 µs of CPU a sync against 50, and the same three context switches. Not worth
a second code path. What remains is one packet each way for each request of 264 callers, which is half of the 100 µs.

## Cache misses

A miss costs about 300 ns on this machine, and holds took a third of the hot thread: five objects each, in sorted pages that shifted half
their entries on every write. They are now one array each, in unsorted pages with a line of tags, and are fetched 32 at a time so that the misses
overlap. Shifting the Raft logs' lists twice a second took up to 5 ms under ZGC's barriers, so they drop whole chunks.

## The disk's interrupts

A run on all 32 cores was ten times worse than one on 28. The watchdog kept finding the slow thread returning from an interrupt, on one node
after another. The VM's one disk queue sends all its interrupts, some 30,000 a second from eight logs, to core 31, and whichever thread
lands there loses over half its time. The figures are taken off that core, and given for all 32 as well.

## Gentler moves, not shown to help

In full runs the seconds over 10 ms are the split's and the one in which some 50 replicas move, when 200 callers each connect to five more
nodes. One move at a time for each node was tried in three full runs, and still had leaders on all nodes within 5 s. But the host had
slowed by then (134 µs a decision against 96), so its worst seconds of 19 to 29 ms say nothing either way. It was taken back,
since on real machines spreading is too slow already.

## Still there

- All eight logs share one virtual disk, and stall together for 5 to 6 ms every few seconds. Syncing background files every 512 KB instead of 2 MB did not end it.
- With 20 times the history, or 800,000 holds, single seconds during the moves are several times slower.
- The hot thread is about 60% busy before the split, so a slowdown by half builds a queue at once.
