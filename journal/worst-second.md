# From seconds to milliseconds in the worst second

Figures are single runs on a 32-core AMD EPYC VM with 8 nodes and the generator, on a 28-second cut of `hot-split.json` unless a line
says otherwise. [goals.md](goals.md) has the repeated, full runs.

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

The first refusal, move or escrow message took a branch that the compiler had replaced by a trap, and the hot path ran interpreted for hundreds of milliseconds.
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

A miss costs about 300 ns on the test machine, and holds took a third of the hot thread: five objects each, in sorted pages that shifted half
their entries on every write. They are now one array each, in unsorted pages, and are fetched 32 at a time so that the misses
overlap. Shifting the Raft logs' lists twice a second took up to 5 ms under ZGC's barriers, so they drop whole chunks.

## The disk's interrupts

A run on all 32 cores was ten times worse than one on 28. The watchdog kept finding the slow thread returning from an interrupt, on one node
after another. The VM's one disk queue sends all its interrupts, some 30,000 a second from eight logs, to core 31, and whichever thread
lands there loses over half its time. The figures are taken off that core, and given for all 32 as well.

## A thread that keeps changing core

On a slow day (115 to 140 µs a decision) the worst second was 100 to 400 ms again, and before the split. A count of the hot thread's turns for each tenth of a
second showed why: it was 85% busy, and a backlog made each request dearer, not cheaper, so one hiccup took half a second to clear. Its profile was cache misses everywhere.

| Guess | Trial | Result |
|---|---|---|
| Misses in the TLB, since ZGC's heap has small pages | `MADV_COLLAPSE` on the heap in mid-run, and then on the code | 75% busy became 72%. Not built |
| The same | Generational Shenandoah with huge pages | Worse, at 140 µs against 124 |
| The table of holds, a quarter of the profile | Pages became hash tables, the search for a page lost its branches, and charges no longer warm it | Warming it fell from 17% of the thread to 11%. The thread was as busy as before, within the noise |
| The thread loses its cache altogether | Even a range's one account missed. `/proc` showed 430 moves to another core each second, so it was pinned in mid-run, three times | 73 to 77% busy became 56 to 66% each time |

Two cures were run against no change, twice each in turn, on a 26-second cut:

| | Before the split, ms | The split's second, ms | The moves, ms | CPU a decision, µs |
|---|--:|--:|--:|--:|
| No change | 5 to 15 | 45, 40 | 23, 23 | 124, 124 |
| Every node's thread pinned to a core | 5 to 10 | 17, 20 | 32, 53 | 104, 104 |
| **The hot thread spins, and so never gives up its core** | 4 to 14 | 10, 17 | 33, 26 | 120, 126 |
| Every node's thread spins | 2 to 11 | 11, 20 | 20, 37 | 150, 160 |

The second row was made with `taskset -p` on each `decision` thread, and the last by spinning from 1,000 requests a second. Pinning saves most CPU, but a pinned thread queues behind whatever is on its core, which showed during the moves. It would also need Linux, and care that two nodes
never choose one core. Spinning is portable and nearly free where the thread is hot, so it was done only there. It is not free everywhere: `peer-hot.json` at
400,000 a second, where all three nodes qualify, went from 13.0, 14.2 and 11.9 µs to 15.8, 16.2 and 14.7, for a like p99. The worst second ranks above CPU, so it was kept, until [its cost](decision-cost.md) was measured at higher rates.

## Gentler moves

Some 55 replicas moved within a second and a half. One move at a time for each node was tried first, while the host's speed was changing, and showed nothing. A small
copy is over in milliseconds, so it is the rate of starts that matters. With a quarter of a second between a node's starts, alternating runs gave the moves' worst second as 18, 18 and
15 ms against 32, 66 and 46, and leaders reached all nodes just as soon. On real machines spreading is too slow when load sets in fast, so a node that is refusing requests ignores the gap.

## History and holds

With 20 times the history the worst second was 262 to 365 ms. Each chunk of a snapshot is copied six times on its way, so allocation jumped to a gigabyte a second, the collector
passed its target by half, and the decision thread grew the heap after all. The room ahead is now 2 GB, the target is 60% of it and not 80%, and it is never given back, since it
would have to be taken again under load. That gave 54 ms, in the split's second.

There the children copied every page of holds on its first write, as after a checkpoint, though no frozen view shared them. They now inherit the parent's right to write. The JVM was also making
classes in mid-turn for method handles and JSON fields on their 127th use, at up to 10 ms each; two properties in `node.options` stop nearly all of that.

## All of the last three sections, against none

Commits `06b24b4` and `a614d71` in turn, on another VM, with a 24-second cut. Its host was busy during the first two pairs.

| | Before | After |
|---|--:|--:|
| The worst second, ms | 71, 98, 30 | 29, 52, 13 |
| The neighbours' worst second, ms | 57, 47, 20 | 14, 15, 10 |
| CPU a decision, µs | 140, 120, 133 | 134, 137, 133 |

A build just before the first, in the host's fast hours (96 to 99 µs), had given 11.6, 12.2 and 16.8 ms on the full workload. So the host moves this figure as much as this work did.

## Still there

- All eight logs share one virtual disk, and stall together for 5 to 6 ms every few seconds. Syncing background files every 512 KB instead of 2 MB did not end it.
- After the split, eight nodes and the generator nearly fill the machine, and the generator's own lag reaches 5 to 9 ms during the moves.
- A snapshot's chunks are still [received](background-threads.md#snapshots) on the decision thread.
