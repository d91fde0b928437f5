# Placement without a master

Nobody should have to name a hot workspace or repair a range, at 3 nodes or 3,000, with the directory
up or down. Figures marked *simulated* come from the real placement and replication code on a seeded
network, with ranges that measure a given demand with lag and noise (`PlacementTest`, `ScaleTest`).

## Who decides

| Option | Why not |
|---|---|
| The directory's leader, as TiKV's placement driver does | It needs fresh load from every node, and repair stops with it. |
| Each range's leader, for all the range's replicas | Twenty leaders see the same overloaded follower, and all relieve it at once. |
| **Each node sheds only its own load, and asks the taker first** | Chosen. Giver and taker each know their own figures exactly. Leaders decide only splits and repairs. |

The plan was the better of two random candidates. An offer does better for one round trip: however
stale the giver's figures, the taker judges by its present load and what it has already accepted.

## A move is remembered by nobody

A move could be a record in the range's log, resumed by each leader. Instead the node that wants it
repeats it to whoever leads, and the next step follows from the membership alone: add a learner,
promote it, hand over, remove. If that node dies too, the leader sees a learner or an even number of
voters that nobody has asked about for 1.5 s, and tidies up. A test kills the source, the destination,
the leader or the asker every 9 ms of a move.

What that cost, all but the first found by the whole-cluster simulation:

| Bug | Fix |
|---|---|
| No repair ever finished. A new replica counts only after hearing every voter, the dead one too. | Remove the dead voter once the copy is complete, then promote. |
| That was also done for a source that was only restarting. Two voters were left, and one lost disk ended the range. | Only for a voter that is dead. |
| After a 52 s freeze a node took every peer for dead. | Time spent frozen or cut off is not counted as their silence. |
| Just after a restart the count of members was 0, so one replica seemed enough, and a live voter was removed. | The count may add voters, never remove one. |
| An operator's move waited for a repair, which waited for the move. | A waiting move does not hold the range. |
| Two moves passed the leadership between their destinations: 749 terms in 80 s. | A handover is tried for 2 s. |

A node is dead after 30 s. A restart is meant to take under 10, and copying its disk takes
far longer than waiting.

## Balance that ends

Leading and following both cost CPU, so two loads are evened out, in order. A handover, or a move
together with leadership, narrows a gap in led load. A follower's move narrows a gap in applied load
and leaves led load alone. Nothing as heavy as 0.8 of the gap is moved. So each step lowers the first
variance, or keeps it and lowers the second, and steady load has an end.

Noise and change still made it restless (simulated, 3 nodes growing to 12):

- It stopped just inside its tolerance, and noise started it again half a minute later. Once at work,
  it now goes on to 0.7 of the tolerance.
- When load stops, counts are all that is left to balance, which would undo the layout for the load.
  So the tolerance follows a peak that halves every 10 s. That peak then hid real gaps for 20 s after
  the cluster grew, so it is scaled by the number of nodes.

Over 30 seeds, 30 s after the nine nodes joined:

| Requests a second | Lightest and heaviest node of any seed, of the mean | Seeds that changed anything in the next 60 s |
|---|---|---|
| 100,000 | 0.87 to 1.15 | 0 |
| 5,000 | 0.80 to 1.23 | 4 |

At 5,000 a node has only twice the least rate that is split for, so the pieces are coarse, and noise
now and then tips a gap over the tolerance. Two cures were tried and dropped, since neither showed
above chance: waiting 3 s when the gain is slight (4 seeds), and letting any nearby change make a
node thorough (3 seeds).

## When to split

A fixed threshold, such as CockroachDB's 2,500 requests a second, is too fine for 3 fast nodes and too
coarse for 12 lightly loaded ones. A range here may carry 0.35 of a mean node's load. Ranges never
merge, and each makes batches emptier, so a needless split is paid for ever.

The first version split whatever was over that limit. When load sets in, a node's own figures are
ahead of the mean that it is told, and so everything was (simulated, 200 nodes, 2 million a second):

| | Ranges, from 800 | Slices of the hot workspace | Companions, median | Led load, of the mean |
|---|---|---|---|---|
| Split whatever is over the limit | 3,163 | 64 | 16 | 0.92 to 1.10 |
| Wait while the mean rises; split only on an overloaded node; prefer companions as takers; wider tolerance | 1,095 | 32 | 12 | 0.90 to 1.13 |

A range three times over the limit does not wait, which is what spreads a hot workspace within 5 s.

## Not done

Disk use is not balanced by itself; it follows load, since records are a day of requests. Cold ranges
are not merged.
