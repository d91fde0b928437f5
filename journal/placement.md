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

| | Ranges, from 800 | Slices of the hot workspace | Peers, median | Led load, of the mean |
|---|---|---|---|---|
| Split whatever is over the limit | 3,163 | 64 | 16 | 0.92 to 1.10 |
| Wait while the mean rises; split only on an overloaded node; prefer peers as takers; wider tolerance | 1,095 | 32 | 12 | 0.90 to 1.13 |

A range three times over the limit does not wait, which is what spreads a hot workspace within 5 s.

## Surges

On 200 real servers there were 2,602 ranges. A slow ramp was blamed, but simulated it makes 1,141, and
a step 1,106. What does make ranges without end is a rate that surges, as when callers resend. With a
tenth of the nodes measuring 2.5 times their load, drawn anew every 1.5 s (an invented figure):

| After 40 s, from 800 ranges | Step | Ramp | Peers, median |
|---|---|---|---|
| Split what is over the limit for 750 ms | 1,627 | 1,446 | 25 |
| Wait 4 s instead | 1,206 | 1,232 | 24 |
| **Not while the rate is a quarter above its recent floor** | 1,189 | 1,191 | 23 to 24 |

Waiting 4 s made a growing cluster settle late on over half of all seeds. The peers come from
moves: waiting 3 s before a copy left 13 to 16, and is not built in.

A hot workspace that stays on one range for 6 s was not reproduced. Even when no node could take in
more than 1.1 times the mean, it was split within 2 s. But its slices then stayed on nodes that were
offered up to twice what they could take, since a full node measures the same as a busy one. Splitting
sooner did not help. It now weighs [busy time](replica-sets.md#busy-time).

Over 200 seeds, the growing cluster at 5,000 a second changes something late on 36 to 40, with or
without the rule on surges, and is uneven on 2 to 4. At 100,000 it is late on 8, and was on 3 before
relays and applicants drew other random numbers. Smoothing noise harder, and a wider allowance for it,
showed nothing above chance.

## Not done

Disk use is not balanced by itself; it follows load, since records are a day of requests. Cold ranges
are not merged.
