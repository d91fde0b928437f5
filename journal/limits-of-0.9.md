# 0.9.0 at its limits, on separate machines

## The questions

One machine cannot cut a machine's power, and cannot hold hundreds of nodes or 2,000,000 requests a second. So these need separate machines:

1. On 129 full machines of one core, does a repair still cost ranges their leaders, and what does `status` say meanwhile? Is everything decided at 60% of that load? [Release 0.8.0](last-visits-of-0.8.md) left 7,717 calls undecided there.
2. Is everything decided on 200 servers under `brief.json`, when one loses power during the split and a zone is then cut off?
3. On 24 servers, is everything decided when every caller sends HTTP batches and a zone is cut off for 10 s, and are waits normal 5 s later?
4. After a power cut of all 24, is the backlog gone within 12 s of their start, with nothing undecided?

All runs have TLS and default settings. A model ran and read them.

## 200 servers: met

`brief.json` ran once at f4b920cc7, for 110 s, with 112 generators. The split began in second 50. The server that had led the hot workspace lost power in second 57, as the last slices were cut, and was started 7 s later without its boot note. Another zone, of 66 servers, was cut off from second 88 to 100.

**Nothing was undecided. The audit of 177 million keys was complete, with no violation and no wrong denial.** Ten servers and ten generators lost over a core to their hosts.

| p99, ms | The hot workspace | The 36,000 others | The limit |
|---|--:|--:|--:|
| The median call | 24 | 15 | 7.3, for two bare round trips |
| A usual second | 61 | 52 | 27, the bare tail |
| The worst second of the split, before the power cut | 71 | 53 | |
| The power cut; the server's return | 164; 144 | 46; 54 | |
| The zone's cut | **182** | 183 | |
| The zone's return | 115 | 483 | |

The worst second of all was 561 ms, in the group of small plans, when the zone was cut off. Before the faults a mean server spent 54% of a core in the node's own code, 28% in its system calls and 139% in the kernel and the tunnel. It lost 22% to its host, waited 14% for its disk, and idled 140%. All servers were ready between 19 and 20 s after their start, so the start has no tail.

`status` was read every 2 s. It counted the dead server within 3 s. In the zone's cut it said `stale` and `partial` for 6 s, with 137 and then the true 134 nodes up.

The logs showed three faults, none of which left a call undecided:

- The returning zone [installed a snapshot of every range that it had led](bugs/former-leader-needs-a-snapshot.md), which is the likely cause of the slow second at its return.
- Of its nodes, 42 then [called themselves slow](bugs/returning-node-calls-itself-slow.md).
- The restarted server led at most 3 of the 32 slices for the next 45 s. So during the cut, one server led all of them.

## 387 nodes on 129 machines of one core

`small-machines.json --scale 0.152` ran with 22 generators. Seven machines of one zone lost power in second 73, and another zone was cut off from second 149 to 161. The median machine was 89% full before the faults, counting what its host took.

| One run each | 0.8.0, on other machines | f4b920cc7 |
|---|--:|--:|
| The audit | Complete and clean | Complete and clean, for 2.1 million keys |
| Calls with no final answer | 7,717 | 1, as the zone returned |
| Copies of the repair; the most at once | 250; 95 | 262; 32 |
| Ranges that lost their leader in the repair | 18 | 2 in the logs; `status` once counted 5 |
| The others' worst second in the repair, ms | | 590 |

The repair took about 40 s, and had ended before the zone's cut. The ranges in the logs were on the node that led the directory, which made six copies meanwhile. The directory lost its leader about six times.

Every read of `status` that was not marked `stale` had the true count of nodes, within 5 s of each fault. From the repair to the end of the load, two thirds of the reads were marked `stale` and `partial`. Two of those knew only seven nodes, and said that the directory had not answered. One read took over 10 s.
