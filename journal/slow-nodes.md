# A slow node judges itself

One server delayed by 100 ms left the hot workspace with undecided requests for as long as that lasted. A workspace on
every node is as slow as the slowest leader, and nothing moved leadership off a node that still answered.

## Who measures

Only the last of these was built; the reasons against the others are argued, not measured.

| Option | For and against |
|---|---|
| Each range compares its leader's commit time with a follower's | Exact, but each range reacts alone, and nothing can name the node or keep new load from it |
| The directory compares reports | They come once a second at best, and not at all while it is down |
| Timestamps on every frame | Free, but a stalled connection delivers a burst whose newest frame looks fresh, so loss does not show |
| **Each node probes four peers, times its own timers and syncs, and compares with what the peers say of themselves** | One figure covers network, CPU and disk. Only the slow node can hand over cleanly anyway |

A node that cannot run at all is left to elections.

## What went wrong

| Seen | Cause | Change |
|---|---|---|
| A starved node looked well (simulated) | Its timer fell in step with the moments when it ran, so it was never late | Probes on a fixed beat of 70 ms |
| When the whole network slowed, some node was blamed, on two seeds of three (simulated) | Peers' figures arrive up to two intervals late | A node judges itself by four intervals of six, and publishes two of six |
| On 12 VMs the hot range's leadership moved 5 and 7 times in a run of `hot-split`, at 0.5 to 3 s a move | [Balancing by busy time](replica-sets.md#busy-time) passed it on, and healthy nodes called themselves slow, once and five times, at 29 to 59 ms | On a node with 1.5 times the mean load, only long round trips count |

So a hot, unsplit range stays on a leader with a bad disk or CPU until it is split. Its commits do not need that disk.

## Not flapping

A node that is slow only under load looks well as soon as it has none. It is tried again after 5 s, and each relapse doubles
the wait. `SlowNodeTest` sees at most six relapses in three minutes. Leadership comes back over 8 s, as after a start.

A distant zone is slow for good. So a slow node stays open for repairs, and its replicas leave only for places that keep them as
far apart.

## Measured

One run of `./tallyhall bench workloads/variants/slow-node.json --scale 0.1 --nodes 6`, on a 32-core VM that other work kept at a load of 40 to 80.
The usual p99 was 35 ms. Nothing was undecided, and the audit was clean. It has not been run at full scale or on separate machines.

| A leader, for 20 s | Worst second, ms | Back within twice the usual p99 |
|---|--:|---|
| Delayed by 100 ms | 1,573 | 1.9 s |
| Losing 10% of its packets | 1,794 | 2.0 s |
| With 10% of its CPU | 317 | 2.0 s |
| With a 200 ms disk | 73 while it lasted | Reported as never: p99 rose to 137 ms after the fault had ended, probably with the machine's other work |

## After a region's loss

With three regions 30, 60 and 80 ms apart, the loss of one made healthy nodes call themselves slow, and one region then led every range. A node probed any four peers and took their lower median.
Once a region was gone, some nodes' probes were mostly of their own region, and some mostly of the other.

A node now measures what a commit needs: the round trip in which it hears from a majority of one range's voters. Two surviving regions then have the same figure. `RegionsTest` failed for one region of three on each of two seeds before, and passes on four.

That one figure, and the [measure of lost time](robbed-leaders.md), replaced five guesses.

| Gone | Why it is needless |
|---|---|
| Leaving out peers that seem gone | A majority is reached without them. |
| Exempting a node with 1.5 times the mean load | Twice the lateness of its own timers is taken off its waits. |
| Not blaming the CPU once half the peers were slow | A node's own work is not lost time. |
| Blaming the CPU if it explains a third of a wait | Lost time is measured by itself. |
| A smaller margin for recovery | The probation already keeps a node from flapping. |

The margin rose from 15 to 30 ms, since the hot leader is no longer exempt.
