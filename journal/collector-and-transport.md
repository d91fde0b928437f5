# The collector and the transport

Figures are single runs on a quiet 32-core AMD EPYC VM with three nodes and Temurin 25, unless a
paragraph says otherwise. They date from before the decision thread was tuned, so compare them only
with each other.

## The problem

The aim is a p99 of 10 ms in every second. A pause on the leader delays every request in flight, so
one pause of 20 ms in a second spoils that second. Open holds live for seconds, which is the worst
age for a copying collector: too old to die young, and too many to copy quickly.

## Two wrong defaults

The first default was plain ZGC. Under load each node grew to 7.6 GB, since a concurrent collector
uses what it is given and the JVM gives a quarter of the machine. ZGC keeps its heap in shared
memory, which had no huge pages, and threads were found waiting in page faults as it grew.

The quick cure was G1 with `MaxGCPauseMillis=5`, on the guess that it would keep near that goal. It
did not.

## Collectors

A 20-second cut of `hot-split.json` at full rate, with a split at second 13. Pauses are all
safepoints of all nodes over 12 s, from `-Xlog:safepoint`.

| Collector | Pauses | Median | Longest | CPU per decision | Memory of a node |
|---|---|---|---|---|---|
| G1, 5 ms goal, huge pages | 23 | 31 ms | 114 ms | 101 µs | 1.0 to 1.7 GB |
| G1, 128 MB young, tenuring after 1 | 54 | 8.5 ms | 23 ms | 99 µs | 0.8 to 1.3 GB |
| Parallel, 128 MB young | 62 | 12 ms | 33 ms | 98 µs | 0.6 to 0.7 GB |
| Shenandoah, 1 GB soft limit | 1,840 | 0.24 ms | 7 ms | 147 µs, and fell 4 s behind | 0.5 to 1.0 GB |
| Generational Shenandoah, the same | 51 | 0.28 ms | 0.7 ms | 109 µs | 1.8 to 1.9 GB |
| ZGC, the same | 42 | 0.22 ms | 2 ms | 96 µs | 1.3 to 1.4 GB |

Only the last two fit the aim. Idle, on a crowded machine and with the heap target below, a node took
180 to 210 MB on ZGC and 370 MB on Shenandoah, whose control threads also woke fourteen times as
often. Oracle's builds have no Shenandoah. So ZGC it is.

The split's second had a p99 of 100 ms or more under every collector, so the collector was not its
cause; see [warm-up.md](warm-up.md).

## A heap that follows the load

A fixed soft limit cannot serve both an idle node in 200 MB and one with a million holds, and the JVM
refuses to start if the limit is above a small machine's maximum heap. `HeapTarget` sets it once a
second to one and a half times what survived, plus two seconds of the recent peak of allocation.

Growing has a price. In the record store's soak the decision thread stalled for 11 to 27 ms with no
long safepoint, and a fixed, pre-touched heap ended that. The default still grows, for the sake of
small and idle nodes; the manual tells operators of the busiest to fix the size. A busy node now also grows its heap ahead of need; see [worst-second.md](worst-second.md).

## An idle node misses its aim

The aim was 1% of a core and 200 MB. These are three-node clusters between 65 and 105 s after their
start, on 22 cores of a machine that was otherwise busy.

| Options | Share of a core | Memory |
|---|---|---|
| Defaults | 4.6% | 290 to 310 MB |
| `-XX:-ZProactive` | 3.2% | 310 to 360 MB |
| The serial collector and only the C1 compiler | 1.9% | 95 to 98 MB |

Heartbeats on the decision and peer threads take about 2% in every row, and the compiler, still at
work, 1% in the first two. Keeping the heap target low during the rehearsal saved only some 50 MB, and
the rehearsal then ran out of time, so that was dropped. The defaults favour short pauses under load.

## A start is not load

An idle node had come to take 700 to 1,050 MB, and 685 with no rehearsal at all. The first scrape and the founding of a cluster allocate some tens of megabytes within a quarter of a second.
`HeapTarget` took that for load, and made room for a minute of it. A node now counts as busy only after 1.5 s, and the rehearsal's garbage does not count. Idle, it has about 360 MB, or 174 with no rehearsal.
Giving memory back (`ZUncommit`) reached only 465 MB, and a burst would have to take it again.

## What a collection costs the decision thread

Figures here are from eight nodes under `hot-split.json`, on a VM at a load average of 45 to 75, with rivals on different nodes of one cluster.

ZGC's pauses are short, but each collection arms every compiled method. The next thread to enter one runs `CPUID`, which leaves a virtual machine: 4.2 µs here. That came to 15 to 20 ms
of the decision thread for each collection. No option turns it off, so the cure is fewer collections.

| The heap of a node with `-Xmx4g` | Those barriers' share of the decision thread, in the 10 s after the split |
|---|--:|
| Not grown ahead of need | 7.5%, 9.3% |
| Grown to a third of the maximum, and 60% of that used | 5.5%, 5.7% |
| Grown to half, and 80% of that used, with no proactive collections | 2.4%, 1.6% |
| ...and `ZAllocationSpikeTolerance=1` | 1.3%, 1.9% |

So the ballast stays, though there is less garbage now. The heap grows to half of its maximum, and 75% is used. No proactive collection showed in any log under load, so that option is unchanged.

The other collectors were tried again, with a young generation of 256 MB and huge pages. Their nodes needed about 900 MB against 1,400, and the decision thread about a tenth less CPU. But G1 paused
for 4 to 30 ms in the 15 s before the split and up to 89 after it, and Parallel for 9 to 19 and up to 265, on a machine that the split overloaded. ZGC stays. Its heap is shared memory, which gets huge
pages only where the operator has turned on `shmem_enabled`, so the node does not ask for them. Forcing them with `MADV_COLLAPSE` in mid-run took about 10 s for each node. In two runs the one
node done in time then needed 8 and 10% less of its decision thread than four others on average, which differed by 12 and 8% among themselves. It was not built, and deserves a trial on a quiet machine.

## Transports

Single charges over HTTP on 256 connections: `bench/http-load/run 256 1 4 URL...`, a `wrk` script that is in commit `653d5a8`.

| I/O threads a node | NIO | epoll | io_uring |
|---|---|---|---|
| 1 | 92,000/s, 76 µs | 97,000/s, 71 µs | |
| 2 | 119,000/s, 85 µs | 117,000/s, 80 µs | 118,000/s, 78 µs |
| 4 | 126,000/s, 102 µs | 122,000/s, 104 µs | |
| 8 | 107,000/s, 144 µs | | |

Native transports saved at most 9% of the CPU and gave no clear gain in rate. NIO stayed, until [frames](frames.md) had to be cheaper: one code
path, no native library, and it runs on a Mac. The number of threads matters more, because each
thread has its own smaller batches and wake-ups. The default stops at four.

NIO has no `TCP_USER_TIMEOUT`, so a peer connection could sit in TCP's back-off long after a partition
heals. The receiver therefore sends one byte within a second of hearing anything, and a sender that
misses it for about five seconds dials again.
