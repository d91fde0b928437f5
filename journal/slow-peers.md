# Elections beside a slow peer, and other stops with a majority alive

## The problem

With the leader dead and a round trip of 900 ms between the other two, no leader ever served. A new leader
resigned unless acknowledged in 800 ms. A node that ran once a second counted one tick for each turn, so it
backed the dead leader for 12 s. Every test healed its faults before it demanded progress, so none saw this.

## What grows, and by what

| Option | For | Against |
|---|---|---|
| Longer fixed timeouts | Trivial. | Every failover pays for the rare slow link. |
| Double them after each failed term | The textbook way. | From 250 ms, a 3 s link needs four failed terms of two round trips each. Not built. |
| Back a pre-candidate for longer | Prevents the split vote. | A candidate that cannot hear then blocks the rest. An earlier trial of back-off stuck in pre-vote. |
| **Wait as long as the replica has been leaderless** | That is at least a round trip by the time of a vote, needs no new message, and is near 0 on a good network. | After a long outage a second fault may cost up to 8 s. |

So the pre-vote keeps its short rounds. A replica that has voted, or lost a tie, waits that long before it stands, and
a new leader gives its quorum twice that. A follower waits twice as long as its leader [has taken](bugs/slow-peer-election.md) to be heard,
after its vote or after giving up on it. All fall back after 5 s of prompt answers. That made it safe to lower the base from 800 to 600 ms.

Missed ticks are made up, but at most six in a turn. With no cap, a pause of the whole cluster would depose every
leader before anyone had read its sockets.

Virtual milliseconds until a leader serves, three voters, 100 seeds a row:

| Round trip | p50 | p90 | Worst |
|---|--:|--:|--:|
| 2 | 536 | 608 | 687 |
| 2,000 | 6,932 | 10,003 | 10,373 |
| 3,000 | 10,002 | 14,722 | 16,595 |

About half of the slow elections split the vote once, which is the gap between the columns.

A wrong guess: that a grant which arrives while the replica backs a rival can be dropped. A deposed leader that could
send but not hear then kept interrupting the other two, and 2 seeds of 100 never elected at a round trip of 150 ms.
Grants are now kept, and counted when the replica next stands.

Three timeouts outside Raft had the same flaw: 1 s to connect, 4 s for a receipt, and 3 s for a snapshot's answer.

## Four voters in a move

Placement moves a replica within its zone, so that zone had two of four votes. No order of single changes avoids
it: removing first leaves a pair, which needs both other zones. For one swap, joint consensus adds just one
quorum to those of four voters: a majority of the voters that stay. So `Membership` marks the two, and the existing
removal ends the swap. Removing a third voter straight from there is unsafe, as Spin shows, so it takes two entries.

## A voter that missed a split

Its replica of the child was empty, and an empty replica has to hear from every member, the dead one too. But the
parent's recovery already tells which entries were committed before this run. The child of any later split cannot
have been known to an earlier run, so it skips recovery. For older splits the wait stays, and is shorter: an empty
replica now asks when a leader first calls, and not after its snapshot.

## A successor that has vanished

An idle leader stepped down at once for a follower heard within 350 ms. It could stay leader until the successor
stands, as etcd's does, but would then pause proposals for a dead successor, and sync its vote later. It now
asks the successor first, and goes on deciding until the answer. What is left is a successor that dies within that hop.

## Progress during faults

The simulation now leaves a fault in place on a sound cluster, and calls no operator: a delayed or starved node beside a dead
minority, both ends of a move, a missed split, or clean restarts. Every range must get a leader and close new keys.

The first demand was wrong in two ways, and failed 10 seeds of 3,000. It gave a minute in all, but a node 3 s away that
needed nine snapshots, one at a time, took longer; the minute is now for each step. And it waited for the load's grants
too. A grant on a split workspace needs a census, which is several commits in a row and is given up after a second.
That limit remains, and the promises state it.

Four seeds of 100,000 then waited after a "clean" restart that was not one. A sync that was to fail, or rot not yet
read, struck only then; or frames still delayed from an earlier fault kept the seal away, or made a dead node seem alive. The phase
now lets such frames arrive first, and demands nothing if a node crashes or finds damage.
