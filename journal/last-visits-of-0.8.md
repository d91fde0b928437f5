# The finished 0.8.0 on separate machines

The [runs on 24 and 200 servers](rig-of-0.8.md) were of builds from before the last fixes. These questions are left, and one machine cannot answer them,
since it has neither robbed hosts nor their packets, and cannot cut a machine's power.

1. Does the finished build still run the main job on 24 servers with a clean audit, and what is its worst second?
2. Is everything decided there when every caller sends HTTP batches?
3. How soon is the backlog gone when all 24 restart at once? It took 19 s in 0.6.0, and the goal is 8.
4. On machines of one core with three nodes each, does it form, split, lose 5% of its machines and then a zone, with nothing undecided and a true `status`? On 250 such machines, 0.6.0 left 4,287 calls undecided.

The last question is meant for 1,000 machines, which would take about 350 core-hours. All four had to fit in 63, so each runs once, and the last on about a hundred machines.

We dropped the second question, since the [rule that was to answer it](http-at-scale.md) was taken back before the visit. All runs are of 848f1a6ca, with TLS and default settings.

## The main job on 24 servers

`brief-slice.json` ran twice on one set of machines. Both audits were complete and clean, and nothing was undecided. In each run, one server and two generators lost over a core to their hosts.

| | First run | Second run | The limit |
|---|--:|--:|--:|
| **The hot workspace's worst second, p99, ms** | **264** | **1,098** | The bare tail: 34; 38 |
| The same on the five steadiest generators | 266 | 401 | |
| Its p99 in a usual second, merged; steady | 78; 48 | 77; 65 | The bare tail |
| Its median | 24 | 30 | Two bare trips and a sync: 10; 11 |
| The split took, s | 10.4 | 8.4 | One entry |
| A server's 400% of a core: the node's own code; its system calls | 75; 36 | 76; 36 | |
| ...waiting for the disk; stolen; idle | 12; 13; 108 | 12; 17; 112 | |
| An attempt inside its node, on average; its sync, ms | 15.0; 1.3 | 18.0; 1.5 | |

The rest of each server's time went to the kernel, the tunnels and the probes. The first run's worst second was the split's fourth.
The second run's came ten seconds after the split had ended. The other workspaces had 610 ms in that second, and the steady generators' hot calls had 64, so it was probably a robbed generator. It counts all the same.
Its steady generators' worst seconds were a change of the hot leader before the split, and the split's second and third. So [what stood in the way](where-the-time-goes.md#what-stands-in-the-way) still does.

## All 24 restart at once: a miss

This was `restart-all.json` with six times its workspaces and its rate, 240,000 requests a second. Every node was killed in second 20, and started half a second later with its folder.
We gave the generators too little time after the load, and stopped them before they had audited or reported. So **this run has no audit**, we do not know how many calls passed their deadline, and the figures are sums of their logs.

| Seconds after the kill | 4 | 7 | 10 | 14 | 18 | 20 | 23 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Thousands decided in that second | 5 | 235 | 155 | 172 | 383 | 435 | 297 |
| Thousands waiting | 1,097 | 1,190 | 1,237 | 1,339 | 930 | 466 | 166 |

The load ended there, so the backlog lasted over 23 s, against a goal of 8. The 19 s of 0.6.0 were on other machines, and perhaps with another load, so they do not rank the two.
The nodes were deciding after 4 s. But for the next 13 s they decided no more than arrived, and only then twice as much. They start without their rehearsal, so their code was cold, and they also installed 76 snapshots. We did not separate those causes.

## 387 nodes on 129 machines of one core: a miss

`small-machines.json --scale 0.152` ran once, in three zones, with 22 generators. Seven machines of one zone lost power from second 69 to 74, and another zone was cut off from 149 to 162.

| | One run |
|---|---|
| Founding | All 387 nodes were up about 50 s after `init`, and `status` said `healthy` after about 70 |
| The audit | **Complete and clean**, for 2.1 million keys |
| The split into 32 | Its worst second was 4,522 ms, against a usual 473 |
| The power cut | `status` counted the 21 dead nodes exactly 4 s after the last had gone. The other workspaces' waits hardly changed until the repair began |
| Calls with no final answer | **7,717**, during the repair and the zone's cut |
| `status` in the cut | It said `partly_unavailable` and `stale`, with 236 to 253 nodes up where 237 were. One read counted only four nodes, and some timed out |

The median machine was 96% full before any fault, counting the 15% that its host took.

**The repair hurt more than the loss.** Thirty seconds after the power cut, the leaders began 250 copies, most of them within seven seconds, and up to 95 were under way at once.
A dead machine's ranges have their other replicas on few machines. Each node makes four copies at a time, so those machines could make twelve on their one full core.
With the third voter dead, their ranges then had no leader: 18 at one read. Their logs show that each refused the other's votes, or did not answer. We infer that the copies starved them.
Some calls had no answer by their deadline, and the repair had not ended when the zone was cut, so about 15 ranges then had one replica of three.

A repair that slows down while its source is starved might cure this. We did not build it, since only such machines could show that it helps, and a slower repair leaves data at risk for longer.
The 1,000 machines are not run, and neither are 200 servers with faults or at twice the load.
