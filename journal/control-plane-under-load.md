# The control plane under load

On 750 nodes with a fifth of a core each, [the directory collapsed under load](sizes-of-0.6.md) and did not recover.

## What was wrong

The samples showed the first cause before any load began. **At rest, the directory's leader used 25% of a core**, where other nodes used 3%, and its machine's tunnel used about 10% more than others.
It answered 400 reports a second, each with a sample of twelve nodes. Under load it got 20%. Then each stall made more work for whoever had stalled:

- A leader that fell behind called running nodes down, which changed the relays, and each of their callers dialled a new one.
- One late answer sent all of a relay's callers to the same spare.
- A stale `status` dialled 128 nodes, and the leader dialled the voters of up to 128 doubted ranges.
- A node that wanted places for replicas reported more often, and a leader that was slow for all this handed the directory to the next victim.

We had guessed that repair had not run. The logs say that 441 of about 470 copies began on time. Some of the rest waited over a minute, probably because a false count of the dead looked like a wide outage.

## The changes, each by itself

`SmallMachinesTest` gives frames and handshakes a cost. With `-Dnodes=750` the old code collapses there too. Each row leaves one change out, on one seed.
The last two columns count wrong reads of `status`, at one a second. A few of those are the time that it takes to notice.

| Build | Busiest node at rest | In 20 s from a 6 s stall of the directory | In 14 s from a zone's cut |
|---|---|---|---|
| Old | 114% | 20, and it never recovered | Not reached |
| New | 25% | 9 | 6 |
| Without batches of reports, which share one sample | 57% | 20 | 9 |
| With the survey of 128 nodes | 25% | 15 | 6 |
| With the leader asking about 128 ranges, and not one | 25% | 15 | 14 |
| Leaving a relay after one late answer | 25% | 9 | 6 |
| Counting silence behind a silent relay | 25% | 9 | 7 |
| With 400 reports a second, and not 200 | 25% | 8 | 6 |

The last three showed no gain there. Patience with relays did once nodes also looked up routes: among 135 nodes, a stall of the directory cost one node 8 handshakes with it and 88 without.
The rule about silence matters when relays stay dead, which `RelayTest` covers. The lower rate rests only on the leader's having to parse each report, which the model barely charges for.
We did not measure these alone: taking candidates from the relay, spares in other zones, and keeping the directory on a slow node.

The test passed nearly whole with 198 and 750 nodes, and failed with 135. There a report was overdue after 3 s, so each stall replaced the relays. A node that no peer misses now gets 8 s.

**What it costs.** Among over 128 nodes with no directory, `status` sees only the asked node's peers. A death shows about 2 s later among 750 nodes, and a dead relay holds its callers' look-ups for 3 s.

On 141 real nodes on one machine, one run each, the leader at rest used 17.3% of a core before and 8.9% after, beside a median of about 4%.
With the leader frozen for 2 s in every 5, 7 of 20 reads were wrong before, one of them by 109 nodes, and none after.

## The question for real machines

Does the directory of 750 nodes on 250 one-core machines now keep its leader under load, and is `status` right within 10 s of a power cut?
The model says yes, but its costs are guesses fitted to the run that failed. One machine holds only about 140 real nodes, too few to fill a leader. So this took the same 291 machines as that run, once.

| One run each, `--scale 0.294` | Before | After |
|---|---|---|
| Reads of `status` under load before the zone's cut, leaving out the power cut's first 10 s | 133 | 134 |
| ...with no count | 71 | 1 |
| ...within three nodes of the truth | 14 | 113, of which 78 exact |
| The power cut was counted after | | 8.2 s, with one node too many; exactly after 12.3 s |
| Copies for repair began | Up to 120 s after it | Within 53 s |
| Undecided requests | 6,421 | 85, and 35 reads and settlements unanswered |
| After the load | Still collapsed | Right in every read |
| All nodes were ready after | 57 s | 100 s, but for one machine that took 159 s |

It no longer collapses, but **the answer to both parts was no**. Stalls still brought an election about every half minute. After each, `status` said `stale`, and counted the dead as up for up to 12 s.
That explains 20 of the 21 bad reads. The leader now tells the other replicas who is absent. That was shown only in `RelayTest`, and not run again at this size.

The audit of 3.95 million keys found no violation, but **it is incomplete again**. All parts kept one node's time, now that they take the first that answers and not the first listed as up.
But one machine was about four times as slow as the rest. It held up the founding by 20 s, and the generator that was pointed at it gave up before sending anything.
`bench merge` leaves out shared workspaces when a part is missing. A copy of it that judged them from the other 39 parts found no violation either.

## The third run

Two questions were left that the same machines must answer. Is the audit clean when it is complete, with the hot workspace judged from all 40 parts?
And with the absent nodes handed on between leaders, and [no sound node stepping aside in a zone's cut](sizes-of-0.6.md), is `status` right within 10 s and every request decided?

| One run, at `f7f92969` | Result |
|---|---|
| Founded after | 109 s. The median machine was ready at 114 s, and the last at 179 |
| The audit | **Complete and clean**, for 4.05 million keys |
| The split and the power cut | Nothing was undecided. `status` counted the 39 dead nodes exactly after 7.6 s, and kept that count through the directory's elections |
| The zone's cut | 64 of 3,036 ranges had no leader, and **4,287 calls got no final answer** |

So the zone's cut went worse than in the second run, which left 120. The ranges named in the logs that we read had one of their two remaining replicas on one of five machines. Those were wholly full, with a fifth to a third lost to their hosts.
Their nodes did not answer votes, or still backed the lost leader. We have not separated the change for slow nodes from the luck of the machines.
About a third of the reads of `status` under load said `stale`, though with the right count. One of them counted only three nodes.

## Left open

- In the zone's cut, some ranges lost their leader because one of their two remaining nodes stalled. The undecided requests are probably theirs.
- One replica of the directory had 1,000 sockets, whether or not it led. It also held a slice of a split range; we did not find out who had dialled it.
- Nodes still called themselves slow 522 times, and 3,558 copies were made. The directory's replicas still carry a full share of ranges.
- A health check of 3,000 ranges takes 25 ms without the optimising compiler. A large cluster now reuses one for twenty times what it took, up to 2.5 s.

## A stalled relay's callers still dial one node

`SmallMachinesTest` stalls the first relay in its list, and counts 12 handshakes. Five of eight other seeds count 92 to 106. With 135 nodes the last relay has few callers, and stalling the busiest gives 80 or more on every seed.

We guessed that the relay had been replaced, and it had not. The busy node was always the same one, whichever relay stalled. After one failed look-up, `RouteFinder` asks the range's own leader half the time, and all nodes look up one range.
That may be who dialled the node with 1,000 sockets above.

| Eight seeds, with the busiest relay stalled for 2 s | Most handshakes on a node | Its load | Seeds with a wrong `status` 10 s or more into a later fault |
|---|---|---|---|
| As it is | 80 to 106 | 58 to 77% | 0 |
| Ask no stranger while the relay is awaited | 2 to 8 | 30 to 35% | 2 |
| [Ask none until look-ups have failed for 7 s](../experiments/patient-route-finder.patch) | 2 to 8 | 30 to 35% | 3 |

The first change would also never renew a route through a relay that answers but knows nothing. We did not trace whether the late reads come from the changes or by chance, so neither is in the product. [A later rule](stalls.md#an-old-route-is-no-reason-to-dial) is, and the late reads had a cause of their own.

## The directory on full machines

On [129 machines that were 89% full](limits-of-0.9.md), the directory still lost its leader about six times. Its leader's machine was 80% busy and lost the rest to its host, from the repair to the end of the load.
That node used 20 to 22% of a core before the repair, where the median node used 15%, and a relay 14 to 17%. The logs do not say what began each election. By reading, the directory failed over by the rules of a range, which are made to act within a fraction of a second.
[The bug's page](bugs/large-directory-loses-its-leader.md) lists the changes.

`SmallMachinesTest` now also gives each node work for each replica and lead. It stalls the directory's leader for 2 s, cuts the power of a twentieth of the nodes, and after the repair cuts off a zone for 12 s.
All figures are from that model, one seed each. They are with 3 ms of work for each replica and lead in 100 ms, which overfills its relays. CI gives it 2 ms.

| Build | Nodes | The directory's term | Reads of over 5 s | The directory's leader at the zone's return |
|---|--:|---|--:|---|
| Before | 135 | Changed | 9 | |
| Its replicas set apart, patient, and not dialled for routes | 390 | Kept | 0 | |
| The same | 2,550 | Kept | 0 | 194% busy, with 2,111 publications in 15 s. `status` had no answer from it for 14 s |
| The same, with no power cut | 1,600 | | | 148% busy, with 1,840 publications and 915 single reports. All 15 reads were wrong |
| And one batch at a time, from any node | 1,600 | Kept | 0 | 76% busy, with 544 and 6. Nine reads were wrong, the last in second 11 |

Among 2,550 nodes, the 127 that lost power were counted exactly after 8 s. Their 1,525 ranges were repaired 55 s after the cut, of which 30 s are the wait for a node to count as dead. The model's ranges have no records, so real copies take longer.
That size takes 19 minutes, and was not run again with the batches.

Before the changes, the model of 750 nodes lost its directory with no fault at all. Every node lacked a route, its relay answered late, and the three replicas took 74 to 124 handshakes each in 5 s. That may explain the replica with 1,000 sockets above.

| Option | Why not |
|---|---|
| Take only the leads from the directory's replicas | That is the rule up to 128 nodes, and for nodes with lanes. But in a zone's cut a range needs both remaining replicas, and the directory is busiest just then. |
| Found the cluster with those three nodes empty | It would save 36 moves of empty ranges, but a stored plan would change its meaning, and a repair needs the moves anyway. |
| Set relays apart too | They change during an outage, when moves are least welcome, and real ones cost little. |
| Keep the reports through an election | Those that went to another replica meanwhile would look like silence. |
| Count silence by the relay that a report came through | Built first. A node that had used a spare once went back to its own relay, and was called down. |

**Left open.** Among 1,600 overfull nodes, no read in the zone's 12 s was exact. Among 2,550, reads were within two nodes of the truth after 7 s, but for one that a silent relay left with an older count. A new replica of the directory there still had its ranges 20 s later; it now tries in every tick and not every 5 s, which was not run at that size.
