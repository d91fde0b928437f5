# A brake on repair

## The problem

A node that was silent for 30 s had its replicas rebuilt, however many others were silent too. Every range has a replica in each of three zones, so a zone
that was cut off for 30 s started a copy of every range: a third of all data, between nodes that had just taken over half as much load again. The copies also
broke the rule of one replica to a zone, so they had to move back. On 600 nodes, 680 copies began as a zone healed.

Repair also picked the emptiest node that it knew, so each range of a dead node gave its survivors another peer. A peer costs about 4% of a decision thread.

## The brake

| Option | Verdict |
|---|---|
| The directory hands out a few permits to copy | Not built. Repair would stop whenever the directory does, and a zone's loss would still be copied, only later |
| Each node counts its own silent peers | Not built. A node of a replica set has two peers, so one dead node looks like a zone |
| Count by zone labels | Not built. A rack or a switch has no label |
| **The directory tells when many members fell silent together** | Chosen. That rides on the overview that every node gets already |

An outage is wide when at least three nodes and an eighth of all are absent. Its nodes are then waited for 20 times as long, which is 10 minutes. Their copies
then [live on the nodes' room](background-work.md) like any other. Two dead nodes never count, so a small cluster behaves as before. An operator who removes a node has it replaced at once.

The first version held back every repair while an outage was wide, and two fault tests failed. In one, a few machines lose power shortly before a zone is cut off, and another
node dies after it heals: ranges that had not been repaired meanwhile lost their majority. So a node that fell silent before the outage is replaced as usual.

The outage counts as wide for 30 s after the count has fallen. Without that, the last two nodes of a returning zone would be replaced in the instant that the third-last came back.

The cost is ten minutes on two replicas after a zone is lost for good. A directory of release 0.3 tells of no outage, and so brakes nothing.

## Preferring peers: built, and not in use

In place of a dead voter, a node that is not yet a peer counts as fuller by a factor. These are 36 simulated nodes in replica sets, two of which lose power, on five seeds. Peers are summed over the 34 others, which had 68.

| Factor | New peers when repair ends | Peers after 30 s more of balancing | Most replicas on one node when repair ends |
|---|--:|--:|--:|
| 1, as before | 20 to 28 | 100 to 116 | 21 to 27 |
| 1.5 | 12 to 20 | 96 to 106 | 22 to 29 |
| **2** | 4 to 12 | 92 to 106 | 22 to 35 |
| 3 | 4 to 8 | 92 to 104 | 23 to 38 |

Repair took 31 s in all of them. Most of the gain is lost again when balancing evens out the replicas, since 34 nodes do not divide into sets of three.

It also showed a fault in `status`. While the directory is lost, a node counts the members that its routes name, so a dead node drops out of the count once all its replicas have been
replaced. With this preference `OutageReportTest` meets that, and counts 19 of 20. The patch is `experiments/repair-prefers-peers.patch`, and waits for that to be mended.
