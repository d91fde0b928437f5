# 0.6.0 on 24 servers

## The questions

One machine cannot answer these, since its packets cost a fifth as much and its nodes share one host and one disk.
`brief-slice.json` needs 24 servers of four cores and 18 generators to give each server the connections that it has among 200.

1. A server of four cores now has two I/O threads, and no beat while its cores are idle. Does that raise the CPU a decision over 0.5.0's 63 µs?
2. What do the slow calls of the split's seconds wait for?

## The first visit

One run each, in this order, with TLS. Every audit was complete and clean, and nothing of the two groups below was undecided. The build was 8add8789.
It was a slow day: two bare round trips took 7 to 9 ms, where they had taken 4 to 5, and four servers lost 0.6 to 1.9 of their four cores to their hosts.
Traffic passes through tunnels that use the servers' cores.

| | CPU a decision, µs | The fleet's median; two bare round trips, ms | The hot workspace's worst second; the bare tail, ms |
|---|--:|--:|--:|
| 0.5.0 | 71.3 | 20.1; 7.2 | 510; 31 |
| 0.6.0 | 80.0 | 22.3; 7.6 | 2,540; 32 |
| ...traced | 82.9 | 23.2; 8.0 | 295; 32 |
| ...with one I/O thread | 77.5 | 28.7; 8.8 | 293; 36 |
| ...and traced, with a rehearsal of 55 s and huge pages for the code | 75.9 | 26.8; 8.3 | 610; 33 |

**The second I/O thread costs CPU, and the beat does not.** A mean node's I/O threads took 43.8% of a core, against 37.9 with one and 35.8 in 0.5.0. Its decision thread took 31.4 against 30.0.
Every node that led anything kept a beat of 1.1 to 2 ms. We kept the second thread, since the median was 6 ms shorter with it.

**The slow calls wait for a core on one or two servers.** `experiments/tail` traced two runs.

- In the split's second to fourth seconds that is the hot leader. Its decision thread, or its only I/O thread, ran for 54 to 66% of the time and waited for 29 to 39%. It still had most of its calls, beside the slices' entries, a flush and a merge.
- Five to ten seconds later it is a slow server that has been given slices. One had shed its load to 4,000 calls a second, was given 21,000, took 464 ms a call, and was then found slow and emptied.
- All the while a usual server's threads wait for 0.6 to 1.0 of the time that they run, though almost half of its cores' time is idle.
- We had expected compilation. Of 206 turns over 30 ms, 22 met a deoptimization and 14 loaded a class, while 133 were on the four slowest servers. A rehearsal of 55 s made 10 to 16 rounds on most servers, where 16 s made 1 to 7.
  It took the compiler from 7.7% of a core to 4.3, and did nothing that showed for the worst second. It stays at 16 s.

Placement lets prices differ by 30% unheeded [while nodes have room](sudden-load.md#what-the-prices-allowance-costs), and it measured room by the work of each I/O thread.
So the second thread made a full server seem half empty. Both runs with two threads had a slow server collapse after the split, and neither with one did.
Room now counts at most one I/O thread for every four cores.

The hot range's two followers had been emptied to stand by, yet got hardly any slice in the first two seconds, because the room that they kept counted as load. So the leader shed only by copies, which wait 600 ms for callers to connect.
That room now takes the slices. In the model of 24 unequal machines, six seeds:

| | Before | After |
|---|---|---|
| What the leader still has after 1 s, % | 75, 94, 94, 94, 94, 84 | 81, 84, 84, 88, 81, 84 |
| After 2 s | 63, 72, 66, 72, 78, 63 | 66, 66, 63, 66, 66, 66 |
| The worst second, ms | 110, 110, 116, 110, 125, 150 | 110, 110, 117, 110, 112, 117 |

## The second visit

3. What do three runs give with those changes and [fewer packets](packets.md)? How do scarce budgets, many reads, a sudden workspace, a storm and a restart of all servers fare?
4. Would a higher priority for a node's threads end their waits for a core?

The build was 9bf6f3e0, on other machines and a better day. 0.5.0 did not run beside it, so the two visits cannot show what the changes gained. Every audit was complete, with no violation.

| `brief-slice.json`, three runs | | Goal |
|---|---|--:|
| The hot workspace's worst second, ms | 483; 153; 248 | |
| The bare tail, ms | 21; 18; 21 | |
| **The worst second in bare tails** | **23; 8.5; 12** | 3 |
| ...of the ten seconds from the split on, ms | 91; 76; 248 | |
| The fleet's median beyond two bare round trips, ms | 8.5; 7.1; 8.3 | 5 |
| CPU a decision, µs | 70.1; 69.0; 70.7 | 55 |

**All three goals are missed, and the CPU is above 0.5.0's 62 to 65 on a like day.** In the first two worst seconds one generator lost 2.5 to 3.8 of its six cores to its host, and the other 17 saw 23 to 51 ms.
The third was the split's second second, in which a server lost 1.9 of its four cores, and all generators saw it. Even the first two splits took over four bare tails.

The hot leader now writes 1.01 to 1.02 frames for each that it reads, where it wrote 1.3. Its pace spends that room on a fifth more frames.

In one unaudited run the decision, I/O and log threads had a niceness of −10. The I/O threads waited for 38% of a core, against 36 to 39, and the decision thread for 16 against 15 to 17. So that is no cure there.
We suppose that the tunnel is in another control group.

| One run each | Result | Goal |
|---|---|--:|
| `long-holds.json` at 60,000 a second, split 48 ways: the worst second | 238 ms, or 12 bare tails | 8 |
| `polled-hot.json`, 20,000 reads a second: their p99 | 95 ms, or 6.3 bare tails. All were answered | 4 |
| `sudden-workspace.json`: normal again after | 9 s | 8 s |
| `retry-storm.json`: drained after the stall's end | 3.8 s | 3 s |
| All servers are killed, lose their boot notes and start at once: the backlog is gone after | 14.1 s. One request passed its deadline of 15 s | 10 s |

## The third visit

5. On 200 servers, [sound nodes stepped aside](sizes-of-0.6.md) when a zone was cut off. With that mended, is the fleet normal within 3 s? One machine cannot show the overload that followed, since it comes from real packets.
6. The build for the release has new rounds for its I/O threads, cheaper waiting claims and a faster start. What do the split and the five harder cases give now?

The build was `d5280f8f`. Every audit was complete, with no violation. **Question 5 got no answer:** we started that run too late for its slot, twice. So the fix is shown only in the simulation.

| `brief-slice.json`, three runs | | Goal |
|---|---|--:|
| The hot workspace's worst second, ms | 387; 1,016; 696 | |
| The bare tail, ms | 27; 26; 28 | |
| **The worst second in bare tails** | **14; 39; 25** | 3 |
| The fleet's median beyond two bare round trips, ms | 9.5; 10.3; 10.1 | 5 |
| CPU a decision, µs | 68.1; 67.8; 68.6 | 55 |

| One run each | Result | Goal |
|---|---|--:|
| `long-holds.json`: the worst second after the warm-up, which had seconds of 2.9 s | 114 ms, or 5.8 bare tails | 8 |
| `polled-hot.json`: the reads' p99 | 58 ms, or 4.9 bare tails | 4 |
| `sudden-workspace.json` | The p99 was under 100 ms after 8 s, but stayed over twice the idle fleet's | 8 s |
| `retry-storm.json`: drained after | 4.1 s | 3 s |
| All servers are killed and start at once | The backlog was gone after 19 s, and 18,677 calls passed their deadline | 10 s |

**The split and the restart were both worse than in the second visit**, and this time each worst second was the split's own. The machines were others, so that leaves a question.

7. Is that the machines, the I/O threads' new rounds, or followers that put off applying? Only those three builds in turn on one set of servers can tell.

So we ran them in turn, twice, on another set of 24. The runs ended seven seconds after the split and were not audited. The figures are one generator's, whose log gives no p99 while over 1% of a second's calls still wait.

| Build | The split's worst second, ms | That generator's refusals |
|---|--:|--:|
| `a3ab18ac`, before both changes | 293; over 594 | 785; 12,133 |
| `85d1b5ea`, with the I/O threads' rounds | 578; over 309 | 4,670; 5,976 |
| `d5280f8f`, with followers that wait too | 733; 140 | 9,177; 8 |

After the first pair we were about to take the followers' change out. The second pair reversed it. **One build differs from itself by more than the builds differ**, so two runs of each cannot show a regression or rule one out.
Where the hot range happens to lie probably decides it: all its slices begin on its three servers. The same old build took 89 and 145 ms among 200.
