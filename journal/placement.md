# Placement without a master

The figures that nodes are compared by, and the rules on surges, have since been replaced: see [placing by room](room.md).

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

## Each range moves once

Spreading a 32-way split over 12 nodes needs 72 copies and made 116. With replica sets, a growing cluster was also often uneven after 30 s.
Traces of the simulation showed five causes.

| Cause | Change |
|---|---|
| A gap to a giver with ten shares justified any move, so the first taker got nine ranges where three fit, and passed them on | An offer has a ceiling, which the taker checks. Only the lightest node may take a range to lead |
| A taker evened out small ranges while large ones were still arriving | It gives no replica away for 1.5 s after it has taken one |
| New nodes had no replica set, and so copied each range back to the node that had just given it | Regrouping has a ceiling too |
| Regrouping gave a range up if it looked while the giver was still its fourth voter | It waits |
| The gap of 200 ms between copies ended at the next tick, and a refusal used it up | It has a timer, and begins when an offer is accepted |

Simulated, means of 18 to 60 seeds, 10 s after the split and 30 s after nine nodes joined three:

| | Before | After |
|---|--:|--:|
| Split on 12 nodes: copies, later handovers, peers of a node | 116, 81, 5.3 | 76, 36, 2.4 |
| ...its last move, s | Still going at 10 | 7.9 |
| Split on 8 nodes: seeds with a node over a quarter from the mean | 4 of 24 | 0 of 60 |
| Growth at 100,000 a second: copies, handovers | 137, 80 | 108, 43 |

Each rule was then left out in turn, on 12 seeds, before the fourth cause was found. The first three rows overlap: each covers for the others.

| Without | Split: copies, handovers | Growth: copies, seconds to the last move |
|---|--:|--:|
| Nothing | 76, 34 | 107, 21.6 |
| The ceiling on offers | 75, 47 | 109, 22.6 |
| Preferring the lightest taker to a peer | 76, 35 | 106, 21.0 |
| The taker's rest | 80, 39 | 108, 21.2 |
| Copies before handovers among the overloaded | 75, 42 | 109, 21.8 |
| The ceiling on regrouping | 76, 34 | 119, 26.5 |
| The gap's timer | Not done at 10 s | 114, 27.6 |
| Regrouping's next step at once, not at the next tick | 76, 34 | 107, 21.6 |

Mending the fourth cause, by itself, took the peers from 5.0 to 2.3 and the last move from 8.9 s to 7.7. Two more ideas lost. Breaking ties between takers by
applied load made 77 copies against 74. Holding back a taker's handovers as well as its copies made 81 against 77, and ended 1.7 s later.

On 90 nodes, with six seeds, copies fell from 332 to 216, and a node's peers from 3.9 to 2.2.

`PlacementTest` then still failed on 3 seeds of 40, for three reasons:

- Any split stopped its nodes' balancing for 2 s. Now only a split of a tenth of their load does, which by itself ended the growth 2.6 s sooner.
- Two workspaces that turned hot on one node each made the other look usual, and waited 5 s for a split.
- The taker's rest was 2.5 s in the trials above, which left the last moves too late.

## Coming to rest

Only the gap had a margin against noise, and only on a node that had just given something. Any other rule could still tip. Now every node is thorough while
ranges move near it, and at rest a giver subtracts its noise from its own load before any rule is applied. At 5,000 requests a second, late moves
went from 5 seeds of 48 to none of 60. The subtraction alone left 2 of 60.

## Copies that caused copies

When a workspace stepped to 300,000 requests a second on 8 real nodes, replicas were still moving 20 s later. A copy overloaded a node for a moment.
That doubled the node's weight and inflated its rate with refusals, so it gave ranges away, and being overloaded it did so in a hurry.

| Option | Simulated: each of 12 nodes in turn is overloaded for 1.5 s, with 1.5 times its rate |
|---|---|
| As it was | 149 copies, and 9.4 peers a node |
| A giver counts only its lasting rates | 59 copies, on one seed. A node that had just handed over its ranges looked light, and was given others |
| **A giver counts its lowest load of 5 s, and a taker its highest** | 3 copies, and 2.0 peers |

Handovers still answer at once. For 8 s after a split the giver's load is taken as it is. An overload that begins during copies no longer hurries them.

Simulated, that step is now spread within a quarter of the mean after 7.8 s, against 12.8 s. Real runs before and after were on a 32-core machine at loads of
41 and 75, and neither was normal within 10 s. They show the loop, and say nothing of the cure.

## Two checks that were loosened

`SpreadTest` demands under 3.5 peers a node after a split, and no copy for twelve brief overloads. Each check failed after a change and was loosened,
as if the seed had been unlucky. Traces showed three faults.

| Cause | Change |
|---|---|
| Handovers ended the rest, which narrowed the gap for copies too. So a brief overload made copies of a layout that had been good enough | Only copies narrow the gap for copies |
| A node that had just become hot compared itself with its followers' old reports, and broke up its replica set to shed 1% of its load | A peer is taken to apply at least the ranges that it shares with this node |
| A node that covered for two overloaded peers in turn had their load for over 5 s | While only leadership moves, a first copy needs 1.4 times the gap |

Simulated, each row adding to the one above:

| | Seeds | Mean peers | Seeds where the overloads caused copies |
|---|--:|--:|--:|
| As it was | 24 | 2.37 | 17 |
| The first change | 24 | 2.38 | 1 |
| The second | 24 | 2.06 | 2 |
| The third | 48 | 2.11 | 0 |

One seed of the 48 still has 4.0 peers. The split takes 77 to 79 copies in every row. Letting only a node above its ceiling give away a followed replica
passed the test's seeds too, but left the mean at 2.42, so that was luck and is not built in.

## Not done

Disk use is not balanced by itself; it follows load, since records are a day of requests. Cold ranges
are not merged.
