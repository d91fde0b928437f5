# Where the time goes at full size

## The question

One machine cannot say what the main job waits for among 200 servers, since its packets are cheap and nobody takes its cores.
Where does a request's time go in `brief.json`, how far is that from what the bare machines give, and why are the last ones last?

## The method

`brief.json` ran on 200 servers of four cores in three zones, with 112 generators of six cores, TLS and default settings. That is its full size.
The machines were virtual, and their traffic passed through tunnels that used their own cores. Their processors can differ by a factor of two.

Each second, every machine recorded its kernel's CPU times, and each thread's time running and waiting for a core. Every server also recorded its own metrics.
A small program timed bare round trips and syncs on the same machines during the run. The timed seconds are 35 to 89, and the split begins at 50.

**The limit** for a call is a round trip to its leader, one from there to a follower, and one sync. For the median we add the bare medians of those three.
For the slowest 1% we add their worst of each second, on the median machine, which is the *bare tail*. Both are taken under the run's own load, so they flatter it: an idle round trip takes 3 ms.

## Before the work on the tail

This is one run of f12993c2, on a good day. Five servers and no generator lost over a core to their hosts. The audit of 140,868,225 keys was complete and clean, and nothing was undecided.

| | Measured | The limit | Why the last were last |
|---|---|---|---|
| **The hot workspace's worst second, p99** | **2,507 ms** | 35 ms | They waited for one full server, [and then for one another](#the-split). |
| A hot call: typical; slowest 1% in a usual second | 32; 73 ms | 12; 35 ms | Calls are gathered for up to 16 ms, and threads wait for a core. |
| Another workspace's call: the same | 23; 59 ms, and 75 in the worst second | 12; 35 ms | The same, on servers that were robbed or slow. |
| The start: half, 90% and all of the servers ready | 20.9; 21.4; 21.7 s | About 5 s without the rehearsal of 16 s | There is no tail. |
| The split: 32 ranges exist | 5.6 s | One entry, about 12 ms | The leader cuts one slice at a time. |
| The split: half, 90% and all of the generators back under twice their usual p99 | 11; 12; 12 s | One handover, about 15 ms | All waited for the same server. |
| A server's 400% of a core: computing | 60% in the node's own code | 2% at 2.5 µs a decision | |
| ...sending | 29% in the node's system calls, and 153% in the kernel, the tunnels and the probes | Not counted | The machine sent and got 98,000 segments a second, the tunnels' included, for 12,000 calls. |
| ...waiting for the disk; stolen; idle | 11%; 11%; 134% | | Half of the servers lost under 3%, a tenth over 33%, and the worst 130%. |
| An attempt inside its node, on average | 14.6 ms, of which the sync is 1.1 | 6.7 ms | The I/O threads ran for 36% and waited for a core for 40%. The decision thread ran for 34% and waited for 22%. |

So the machines were mostly **sending, and waiting for a core**, though a third of their time was idle. A packet and its wake-up cost far more than a decision.
TCP resent about one segment a second on each machine, so lost packets were no cause.

### The split

The hot leader took 129,000 attempts a second before the split, and each spent 17 ms there. For five seconds after it, the leader kept 98,000 to 143,000.
Its decision thread went from 39% running and 21% waiting to 62% and 27%, and its host then took a third of a core. Its two followers had 30,000 each only in the seventh second, and were then as slow as it was.

No node took more than 70 ms for a mean attempt. **The other 2.4 s passed outside the nodes,** in refusals, back-off and resends. The hot workspace's callers counted 1,781,174 `busy` answers in the whole run, and 355,375 calls needed 5.7 more attempts each.
The same loop ran in the untimed warm-up. From its fourth second to its eighth, at only 18,000 to 30,000 calls a second, the median was 1.3 to 3.4 s.

That gives the order of work: end the loop of refusals, give the hot leader fewer frames, and make a split shed work at once.

## With credits, thirds and crews

This is one run of 570e8654, on other machines and a worse day: 14 servers and 13 generators lost over a core. So the two tables are no fair race, and [the runs on 24 servers](rig-of-0.8.md) are.
The audit of the same number of keys was complete and clean, and nothing was undecided. In the end 23 servers led the workspace.

| | Measured | The limit | Why the last were last |
|---|---|---|---|
| **The hot workspace's worst second, p99** | **2,228 ms**, and 930 on the 31 steadiest generators | 44 ms | They waited for one of the three servers, while it passed its slices on. |
| A hot call: typical; slowest 1% in a usual second | 41; 107 ms, and 36; 74 on those generators | 17; 44 ms | As before, and robbed generators. |
| Another workspace's call: the same | 31; 100 ms, and 140 in the worst second | 17; 44 ms | As before. |
| The start: half, 90% and all of the servers ready | 16.8; 17.1; 18.1 s | About 5 s without the rehearsal | There is no tail. |
| The split: 32 ranges exist | 3.2 s | One entry, about 17 ms | The thirds wait for a second before they are cut. |
| The split: half, 90% and all of the generators back under twice their usual p99 | 11; 11; 15 s | One handover, about 20 ms | All waited for the same server. |
| A server's 400% of a core: computing | 60% in the node's own code | 2% | |
| ...sending | 29% in the node's system calls, and 140% in the kernel, the tunnels and the probes | Not counted | |
| ...waiting for the disk; stolen; idle | 14%; 25%; 130% | | Half of the servers lost under 8%, a tenth over 73%, and the worst 188%. |
| An attempt inside its node, on average | 18.1 ms, of which the sync is 1.5 | 9.3 ms | The I/O threads ran for 36% and waited for 40%. The decision thread ran for 35% and waited for 21%. |

**The loop of refusals is gone, and the worst second is not.** The hot callers heard 12,083 `busy` answers in the whole run, and the median never passed 94 ms in the split, where it had reached 281.
The leader shed two thirds of its calls within two seconds, and the first slow second had a p99 of 410 ms.

The worst second came four seconds later, when the three servers copied slices to others and handed them over. With a third of the calls, each of them was as full as the one leader had been, since each still heard from all 200 callers.
The slowest had I/O threads that ran for 65% and waited for 83%, and its host took a third of a core. Its mean attempt took 71 to 90 ms for three seconds.

A trip through that server then passed the callers' timeout of 100 ms, and they counted 543,034 timeouts in the run. We infer that the slowest 1% were reserves, whose late answer [may not be given to a resend](credits-for-callers.md).

## With the split by steps, polls and shorter turns

This is one run of 25899ddf, on a day as good as the first: 4 servers and 8 generators lost over a core. We asked whether the gain on 24 servers holds when a split has 197 servers to choose from.
The audit of the same number of keys was complete and clean, and nothing was undecided. In the end 25 servers led the workspace.

| | Measured | The limit | Why the last were last |
|---|---|---|---|
| **The hot workspace's worst second, p99** | **352 ms**, and 307 on the 31 steadiest generators | 34 ms | Two seconds near the split's end were slow. Servers that were a quarter to a third robbed then took 50 to 82 ms for a mean attempt. We did not trace which of them led slices. |
| A hot call: typical; slowest 1% in a usual second | 25; 103 ms, and 21; 40 on those generators | 12; 34 ms | Robbed generators set the merged figure. |
| Another workspace's call: the same | 20; 100 ms, and 157 in the worst second | 12; 34 ms | The same. |
| The start: half, 90% and all of the servers ready | 17.8; 19.5; 20.0 s | About 5 s without the rehearsal | There is no tail. |
| The split: 32 ranges exist | 11.0 s | One entry, about 12 ms | It [cuts one slice at a time](split-by-steps.md), on purpose. |
| A server's 400% of a core: computing | 59% in the node's own code | 2% | |
| ...sending | 31% in the node's system calls, and about 155% in the kernel, the tunnels and the probes | Not counted | |
| ...waiting for the disk; stolen; idle | 14%; 10%; 127% | | Half of the servers lost under 2%, a tenth over 24%, and the worst 229%. |
| An attempt inside its node, on average | 11.1 ms, of which the sync is 1.1 | 6.7 ms | The I/O threads ran for 37% and waited for 41%. The decision thread ran for 34% and waited for 23%. |

The hot leader went from 131,000 attempts a second to 37,000 over nine seconds, and its mean attempt never passed 32 ms meanwhile. The hot callers heard 12 `busy` answers in the whole run, and counted 121,040 timeouts.
The steady generators had a p99 under 100 ms in all seconds but two. The worst second is a seventh of the first run's, but these are single runs on different machines.

The finished build's [table is from 24 servers](last-visits-of-0.8.md#the-main-job-on-24-servers).

## What stands in the way

- **A slice stays on a server that turns slow.** Each has 3% of the calls, so one such server sets the p99. A rule that moved them [flapped](split-by-steps.md).
- **A slow machine cannot lead the unsplit range.** Its decision thread is then nearly full, and the thread's profile [is flat](cost-of-a-call.md), so only another shape of the call's path could halve it.
- **Robbed generators set the merged p99** of a usual second, and no change to the service can mend that.
- **HTTP callers still meet the cliff at their timeout,** which [polls](polls-of-replicas.md) removed only for the Java client.

The median is about twice its limit, and the worst second ten times.
