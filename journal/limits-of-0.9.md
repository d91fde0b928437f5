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

## 387 nodes on 129 machines of one core: missed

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

Two more runs had a55f68fb3, with [the directory's fixes](bugs/large-directory-loses-its-leader.md), on a slower set of machines. Both audits were complete and clean.

| One run each | That load | 60% of it |
|---|--:|--:|
| The median machine was full before the faults | 94% | 89% |
| Requests with no final answer; reads and settlements | 243; 98 | 37; 16 |
| The directory's changes of leader in the repair | 0 | 0 |
| The most ranges that `status` called unavailable in the repair | 1 | 5 |
| Snapshots in the 10 s after the zone's return | 357 | 193 |

**So the goal of nothing undecided at 60% is missed.** Nearly all undecided calls came from the zone's cut. In both runs, the unavailable ranges that we saw in `status` and the logs mostly needed one machine, whose three nodes got an eighth of a core each. `status` came to count a node there as down.
A slower host also changes what 60% means, since these machines were as full at 60% as the first set at the whole load. Their tunnels and the host take most of that.

The directory's leader was in the zone that was cut off both times. Its successor took 7 to 8 s, and the true count of nodes came after 11 s, marked `stale`. No read took over 4.5 s.

**Keeping the log for a former leader helped less here than on 24 servers,** where a zone's return took 14 snapshots in one run. We guess that many ranges changed their leader a second time during the cut, and did not check.

## HTTP batches and a zone's cut on 24 servers: missed

`brief-slice.json --protocol http_batch` lost a zone for 10 s, after the split. Every audit that finished was clean.

The first set of machines was quick, with a bare tail of 16 ms. Both builds decided everything there. With [the intake](retry-storm.md) the usual p99 was 52 ms, against 66 without it.
In both, 1% of the calls waited 5 to 6 s at the cut. The p99 was back under 200 ms late in the cut, and rose to over 3 s two seconds after the zone's return. The load ended 4 s after that return, so those runs do not show how long that lasted.

The second set was slow, with a bare tail of 45 to 61 ms, and a third of its machines lost over a core. Sixteen such servers cannot carry that load over HTTP. These ran once each, one after another, and the cut began between seconds 48 and 53.

| Nodes | Generators | Millions decided for the two largest groups from second 48 to 72, of 6.3 | Undecided | In the last seconds |
|---|---|--:|--:|---|
| f4b920cc7, with no intake | The same | 5.8 | 148,773 | Draining |
| 7b3cb6ac7, with the intake | The same | 5.9 | 98,148 | Draining |
| a55f68fb3 | The same | **2.8** | No report in time | **Almost nothing was decided** |
| a55f68fb3 | 7b3cb6ac7 | 5.1 | Over 111,092 | Draining |
| The last build, without 280bbed5c | The same | 5.3 | Over 114,653 | Draining |

Three earlier runs of a55f68fb3 on that set, with both sides, gave one such collapse and two recoveries. One of them reported in time, with over 23,000 undecided.

Commit 280bbed5c had two parts. Nodes sent callers on to a zone that had returned, and the generator gave up a connection that was not open after half a second, as the real clients do.
In the collapse the servers' I/O threads were half idle, while the generators were full, made handshakes and retransmitted 13,000 segments a second. So we infer a loop of handshakes that are given up and begun again, which the real clients may have too.
The nodes' part showed no gain, and adds handshakes just then, so it is taken out. The generator's part stays, since it is the truer caller. **That combination has not run on servers.**

## A power cut of all 24: missed

| One run each | The machines' bare tail, ms | The backlog was gone after the start, s | Calls with no final answer |
|---|--:|--:|--:|
| An earlier build, before these fixes | 23 | 17 | 9,898 |
| 7b3cb6ac7 on the quick set | 16 | 12.4 | 405 |
| a55f68fb3 on the slow set | About 50 | Not within the 21 s of load that were left | 172,337 |

The machines differ more than the builds do, so this ranks nothing. The median server serves 2.5 s after its start, and the slowest after 5 to 6 s. After a reboot, each range waits for all three of its replicas.

**The snapshots after such a start were placement's moves,** each followed by a dropped replica. It balanced by prices that it had measured on cold code, and now waits for 30 s.
**A few servers kept their backlog** because they started last, and then led their full share with cold code. The calls of every second ended together there. By reading, those were reserves that had been decided, but whose answers came after their callers' timeout.
