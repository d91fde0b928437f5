# A large cluster's directory lost its leader, and `status` gave false counts

A model found this [on 129 full machines](../limits-of-0.9.md). In a repair, and again when a zone returned, the directory lost its leader about six times. Two thirds of the reads of `status` were stale, two knew only seven nodes, and one took over 10 s.

| Cause | Fix | Test |
|---|---|---|
| Its replicas had a full share of ranges. The leader's machine was wholly full from the repair on, and the only ranges that lost their leader were there. | Among over 128 nodes, a node of one lane that has a replica of the directory gives its ranges away, and takes none. | `SmallMachinesTest` waits for that as it forms. |
| It failed over as hastily as a range: after 0.6 s, and far sooner if the leader's node had been sending steadily. Each election made its leader forget all reports. | With relays, its followers and its leader wait 3 s for each other. A reset connection still ends that at once. | `SmallMachinesTest.onBusyMachinesTheDirectoryKeepsItsLeaderThroughARepairAndTheReturnOfAZone` |
| A node that lacked a route, and whose relay was late, asked a random voter of any group that it knew. Every node knows the directory's, so all dialled those three. | With relays, it leaves them out. | `RelayTest.theCallersOfLateRelaysDoNotAskTheDirectorysReplicasForARouteThatTheyLack` |
| A relay sent a batch of descriptors every 150 ms, however many were unanswered. A node that had just ceased to be a relay, or had yet to hear that it was one, passed each call on by itself. | One batch is under way at a time, and any node that is taken for a relay gathers calls. | `RelayTest.aRelaySendsALateDirectoryOneBatchOfDescriptorsAtATime` |
| A replica that stood in for the leader counted every node as down that had not reported to it, though it heard few relays. And the first batch after a stall made all of that relay's other callers overdue. | Silence is counted in the time for which the node's relay has been heard, from the leader's last word on. | `RelayTest.aReplicaThatHearsOnlyOneRelayDoesNotCallTheOthersCallersDown`, which counted 12 nodes up of 138 |
| A relay that fell behind missed its peers, and held up their reports too. They counted as down after 3 s. | A relay's word on its own callers is left out. | `SmallMachinesTest.theStallOfARelayWithManyCallersCostsFewHandshakes` |
| With no answer from the directory, `status` counted only the node's peers. Late answers stretched each of its waits. | Among over 128 nodes it waits 3.5 s for the directory and 1 s for peers. It then gives the counts of nodes that came with the last reply to a report, and says that the directory has not answered. | `RelayTest.withNoAnswerFromTheDirectoryStatusSaysSoAndGivesItsLastCounts` |
| With relays, the directory asks about only one of the ranges whose leader it doubts, and did not say so. | If it doubts more, the answer is `stale`. | `RelayTest.statusIsPartialWhileMoreRangesAreDoubtedThanItAsksAbout` |

**What it costs.** Three nodes of over 128 serve no range, and a founding or a repair of the directory moves their dozen replicas. When the directory's leader loses power, tokens, drains and joins wait 3 s and not 0.6 s.
A node that is over 3 s away from a large cluster's directory gets only its last counts.

[The figures](../control-plane-under-load.md#the-directory-on-full-machines) are from the model.
