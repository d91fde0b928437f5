# The target sizes on 0.6.0

At `125a082`, the split took 6.8 s on 200 servers, and 2,550 founders formed no cluster. Placement and founding have both been redesigned since, and neither size had run again.

## Does the control plane hold on small machines?

One machine can show the logic, but not what a founding costs real seeds: TLS handshakes on one core, packets that are delayed when hundreds of machines first speak, and three JVMs that start on that core together.
It also cannot cut the power of a machine. So that question needs about 250 machines of one core, with three nodes on each.

### First, on one machine

| Run | Result |
|---|---|
| `LargeBootstrapTest`, 3,000 founders, 20 ms a handshake | Formed in 65 s, with at most 2,026 handshakes on a seed |
| `LargeClusterTest`, 3,000 whole nodes | Formed in 56 s. When 150 lost power, `status` still counted all as up 10 s later |
| 36 real nodes as 12 hosts, `small-machines.json --scale 0.02`, one host killed | Formed in 20 s. `status` was right within 3 s, and the audit of 276,000 keys was clean |

Among 3,000 nodes each reports every 7.5 s, and the directory waited for two missed reports. It now waits for one, if a peer has called the node silent since.
That changed nothing in the test, because a second rule presumed every node up for the directory's first 16 s, even one that had reported and stopped. With both mended, `status` is right after 9.9 s.

### 750 nodes on 250 machines, at `a8772c86`

There were three zones and 40 generators, all of one core, with `--scale 0.294`. One more machine asked a random node for `status` every second. Thirteen machines lost power at 71 s, and a zone was cut off from 146 to 160 s.

| | One run |
|---|---|
| All nodes were ready after | 57 s |
| The split and the power cut | Nothing was undecided. The fleet's p99 was about 450 ms before, and at most 1.7 s after |
| The zone's cut | **Its ranges stayed down for the whole cut**, and 6,421 requests were undecided |
| Audit | 3.95 million keys, with no violation. It is incomplete: we lost one part's file, and the parts had not all kept one node's time, so the hot workspace was not audited |
| `status` | **Wrong or stale in nearly every read under load, and still so 25 s after the load had ended** |

The machines were nearly full: about 77% busy, with 7 to 20% more lost to their hosts. The directory's replicas got a fifth of a core each, and kept losing their leader.
Their sockets grew from about 150 to 1,400, while other nodes had 200 to 480. The simulations showed none of this, since a node's work there takes no time.

The ranges that stayed down were probably those that had lost a replica in the power cut, and had not been repaired in the 75 s since, for want of the directory.
[The control plane under load](control-plane-under-load.md) has the causes, the fixes and a second run.

## Does the split stay smooth in the whole fleet?

[24 servers](rig-of-0.6.md) give each server the load and the callers' connections that it has among 200. They cannot show what grows with the fleet: a directory that hears 200 busy nodes,
callers that each hold routes to all of them, slices that land on servers which have never spoken, and the slowest of 200 unequal machines. One machine holds neither the 2,000,000 requests a second nor their packets.
So one visit to 200 servers and 112 generators is to answer three questions.

1. What is the hot workspace's worst second in `brief.json`, and is anything left undecided?
2. How soon is it normal after two servers lose power, and after a zone is cut off for 12 s?
3. Is everything decided at 4,000,000 requests a second?

### First, on one machine

In `FullFleetTest -Dnodes=200`, the worst second was 1.1 to 1.5 times the usual one on three seeds. Thirty real nodes ran `brief.json --scale 0.004` on a machine that other work had filled, with a fifth of a core each.
They left 87,000 requests unanswered, so that run showed only that the scripts worked, and that the audit of 735,000 keys stayed clean.

### 200 servers, at `a3ab18ac`

The servers had four cores and the 112 generators six, in three zones, with TLS and default settings. The three runs followed each other on one cluster, once each. **Every audit was complete, with no violation and no wrong denial.**

| | `brief.json` | With faults | `--scale 2` |
|---|--:|--:|--:|
| Keys audited, millions | 141 | 195 | 282 |
| Requests with no final answer | 0 | 0 | 3,005, all Quillbyte's |
| The bare tail, ms | 27 | 28 | 48 |
| Quillbyte's worst second in the ten from the split on, ms | 89 | 145 | 7,799 |
| Its worst second after the warm-up, ms | 449 | 520 | 12,714 |
| The fleet's worst second, ms | 50 | 4,325 | 897 |
| CPU a decision, µs | 80 | | 47 |

**The split is smooth now:** 3.3 and 5.2 bare tails, where it took 6.8 s. The goal of 6 bare tails is for the whole run, though, and that was missed, with 17.
That second came 36 s after the split. One server that had many callers lost half its cores to its host then, while it was also compiling and collecting its old generation. The next worst second was the one after, with 93 ms.
With 32 slices, a stall of any one of their leaders is 3% of the calls, so it sets the p99.

In the second run the split came at 40 s. Two servers of one zone lost power at 59 and 60 s, and were started ten seconds later. Another zone was cut off from 94 to 107 s.

| Slow seconds, over twice the usual p99 | Quillbyte | The fleet |
|---|--:|--:|
| After the power cut | 1 | 0 |
| After the zone was cut off | 1 | 7 |
| When it returned | 1 | 2 |

**In the zone's cut, about 1% of the fleet's requests were refused for five seconds.** We guessed wrong three times.

- *Dead relays held up the look-ups.* A simulated fleet of 200 that lost three of its four relays delayed no call by over 1.2 s.
- *The two restarted servers did not vote yet.* Their logs showed them caught up 20 s before.
- *The 675 snapshots at the cut's end were needless repairs.* They were the returning zone catching up.

The refusals were `busy`, not `moving`. Within four seconds of the cut, 17 sound servers had called their own network slow and handed over all that they led, to servers that had just taken the lost zone's share.
A node judges its network by the median round trip to four peers. If three of those were in the lost zone, their unanswered probes made that median. The refusals ended about when the first five-second probations did.
Peers that are silent while others are heard no longer count. Among 24 simulated nodes, up to 5 of the 16 survivors stepped aside before, and none does now (`SlowNodeTest`).

**At 4,000,000 a second the fleet had room, and Quillbyte's one range did not.** `--scale 2` also doubles Quillbyte, to 160,000 requests and 66,000 settlements a second, and the workload pins it to one range until second 50.
Its leader ran out at about that rate, from second 32 on. Most calls still took under half a second, but a refused call backs off and then competes as a new one, so 2,965 passed their deadline of 15 s. The backlog was gone eight seconds after the split.
The other 3,840,000 a second were all decided, on 0.85 of a core for the median node. Frames are fuller at that rate, so a decision costs less.

## How few large servers would do

This is calculated, and was not run. The target load is 1.8 million decisions a second, or 2.4 million calls with its settlements and reads. Two measurements give the same answer.

| From | Calculation | Servers of 32 cores |
|---|---|--:|
| [Nine lanes](lanes.md#figures) on one machine peaked at about a million a second, with 16 callers | At half of that, 2.4 million calls need 44 lanes, and a server has ten | 5 |
| 47 µs a decision on 200 servers, with full frames and real packets | 85 cores, or 170 at half load | 6 |

So two servers in each of three zones would have the CPU. Their keys are the limit: each would store 900,000 a second, which by the table in the sizing guide takes about 3 TB of disk and 500 GB of memory.
Both rows suppose that ten lanes scale as three do, and four lanes gave only 2.2 to 2.6 times one.
