# A quorum that turns late

## The problem

With one of three replicas dead, a range needs the other follower, however slow that is. Three stalls came of it, and each had been put down to limits that no timeout could mend.

- [A starved follower](bugs/starved-follower-deposes-each-leader.md), which runs for 30 ms every 2 s, stopped a busy range for over 30 s.
- [An election beside such a node](bugs/slow-peer-election.md) took over 24 s just after its start.
- [A voter 3 s away](bugs/far-voter-slow-first-call.md) delayed the first call by 24 to 81 s.

The promises cover both kinds of node. A review had argued that the second lies beyond them, since the node was heard only every 2 to 6 s. That was wrong: it ran every 2 s, and its peers kept it from answering.

## A leader that succeeds itself

A leader whose offer finds no witness must drop that entry, and only a new term may. So it stepped down, and paid for an election just when round trips were longest.

| Option | Verdict |
|---|---|
| Keep the term, and store the entry on a late answer | Unsafe. That answer shows the stamp only to within its round trip. |
| Keep the term, and flag its doubt in heartbeats | It needs a new message, and still cannot drop the entry. Not built. |
| Ask first whenever any voter is far | Every call pays a round trip for as long as that lasts. It is in `experiments/`. |
| **Step down as before, but take the next term without votes** | Chosen. No message or stored byte changes, so followers of 0.8.0 accept it. |

The terms between two elections [belong to the last winner](handover.md). A leader that has not handed over still owns the next one, and has every commit. What it drops was never stored here, so it was never counted.
A follower that has stored such an entry is in the position of any follower with a deposed leader's tail. Every 32nd term still needs an election.

When to go on is only a matter of use (`Lapse`). The first rule was to do so as soon as a quorum answered. With all links slow, the leader then came back in the middle of the others' election, and was deposed at once.
A leader that is itself the far node would also keep its range. So it goes on only if those that answer make no quorum without it. It waits 0.6 s for the rest, unless their connections were reset or a quorum grants its pre-vote.

If a reset leaves only voters that lag by a second, the leader does not wait a second for its offer to fail. That took the far case from 14.9 to 12.7 s.

## What a starved node did with its time

A model traced each waking on real processes. The node had about 250 pre-vote requests and up to 20 heartbeats to read, which took the whole 30 ms. Answers leave at the end of a turn, and it finished one in every second to fourth waking.

| What the trace showed | Change |
|---|---|
| Each leaderless range asked it again every 100 ms | A voter whose node is silent is asked once a second. Nodes that share a range hear each other every 150 ms, so a heal is noticed as before |
| Its peer had lost the time, and so sent it four more heartbeats a second | Between the regular rounds, a peer is asked again only once it has been heard |
| The peer lost the time because one quick answer had shortened its timeout, and later answers were dropped | A heartbeat's late answer counts. Its vote is an interval anyway |
| It defended a dead leader for two wakings, since it counts six ticks in each | It does not defend a leader whose node has been silent for a second by the clock. When it stands is unchanged |
| It granted a pre-vote, made up six ticks, and stood against that candidate in the same turn | Ticks that are made up do not end its backing |
| Its answers waited behind overdue chores, and its reading never ended | After a pause of 0.5 s it flushes first, and it stops reading after 0.5 s |
| The sound node handed the range to it, for balance or because it took itself for the slow one | For 5 s after its quorum was silent, a leader does not hand over to the voter that it needs |

## When the leader dies beside a far voter

That took 35 or 46 s, and a wrong guess was that votes split. Of two voters that make a quorum, the better now refuses the other's pre-vote, which does end splits, but these figures did not move. A trace showed an election of 6 s, and two other costs.

- The new leader had kept half a second of its log, so the far voter needed a snapshot: 12 s. Beside a voter whose pulses are slow, each replica now keeps 12 s of its log, within the usual allowance.
- Balancing then handed the range to the far node: 11 s. It no longer does so over a round trip of a second.

## Measured

Seconds from the fault. The real runs shared three cores of a machine with a load of 50 to 100, and most had a trace in them, so they show directions and not sizes.

| Build | Starved follower: longest time with no charge | Cold election: all ranges led |
|---|---|---|
| Before | 34.6, 36.7 | Over 24, three times |
| The leader succeeds itself | 32.6, 22.5, 16.2 | Over 24, four times |
| And the first four changes above | | 15 |
| And the flush after a pause | 6.2, 16.4 | 5, 5 |
| And the backing and the handover | | 11, 13 |
| All, with no trace | 6.1, 6.1, 6.1 | 4 |

The first read after a death, through a forwarder, at a round trip of 3 s, in one simulated run for each choice of the far and the dead node:

| Who dies | Before | After |
|---|---|---|
| The near follower | 23.7 to 30.3 | 12.7 |
| The leader | 34.7 to 45.9 | 25.9 |

Of those, 6 s are the call, and 6.7 s the forwarder's [learning the delay](bugs/far-voter-slow-first-call.md).

An ordinary failover is no slower. These are virtual milliseconds until another leader serves, with three voters, as the median and the worst of 500 seeds. Five voters changed as little.

| The leader | Before | After |
|---|---|---|
| Dies, and its connections reset | 14, 20 | 14, 20 |
| Freezes | 601, 694 | 601, 694 |
| Freezes behind a dense stream, counted from when it is overdue | 14, 681 | 14, 681 |
| Turns deaf | 1,338, 1,592 | 1,325, 1,478 |

The `failover` drill, at a fifth of its rate, had clean audits and no undecided call on both builds. The machine was too crowded for its times to say anything, or for its last step to come before the load ended.

## What it costs, and what is left

- A leader that has succeeded itself gives its quorum up to 8 s, until that has been prompt for 5 s. If it then turns deaf, its followers elect that much later.
- A node that is cut off one way from a voter asks it for a pre-vote only once a second.
- The cold election still loses ranges again for some seconds, when a starved leader misses a waking. Under heavy load the kept log does not cover 3 s, and the snapshot remains.
- `SlowNodeDetector` can still call the sound node slow beside a dead and a starved one.

**Tests.** `LapseTest`; `RandomFaultsTest.soIsOneWhoseNodesAreStarvedInTurn`; three in `ElectionTest`; `AgreedTimeTest.theLateAnswersOfAStarvedPeerKeepTheTimeKnown`; two in `SlowLinksTest`; and the scripts `starved-follower-stalls-range` and `slow-peer-election`.

## Two stalls that stay

**Damaged records, a dead replica and a lagging one.** The leader could send a snapshot that names its gaps. But the replica that returns may then need a snapshot too, and could get only one with those gaps.
It cannot tell whether its own files fill them, since a loss is known by its times and not by its entries. All three would then lack keys that one of them has, until those expire. Repair could also replace the only replica that has them.
Waiting loses nothing, so this was reasoned through and not built.

**The neighbour of a stopped merge.** A merge is rehearsed before it is logged, so only a bug that shows in the real apply alone is left. A mended replica may apply that entry at any time, with the neighbour as it was at its seal. To let the neighbour go on would mean skipping a logged entry.
