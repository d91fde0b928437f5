# Bounding state, and holds that expire together

## The problem

On three nodes with 128 MiB heaps, plain sign-ups killed every replica, and the restart killed it again. Only
holds had a bound. It counted the led ranges alone and refused a whole range, so one workspace that leaked holds
stopped its neighbours. A workspace with two per-minute limits kept 24 KB.

## Who is refused

| Option | Why not |
|---|---|
| A fixed quota for each workspace | Small enough for a million tenants is useless for the one with 800,000 holds, and many at their quota still fill the heap |
| Refuse everyone when the node is full | The neighbours pay |
| Refuse in apply | Replicas have different heaps, and would disagree |
| Read the collector's figure | It lags, includes garbage, names no tenant, and cannot be simulated |

We chose the dynamic threshold that switches use for shared buffers: a workspace may take as much as is still free. It
needs no setting, and `n` workspaces that grow without end leave `1/(n+1)`. Leaders decide from an estimate that
the ledger keeps, and from what each follower last reported plus the leader's own growth since.

A charge or a read can open a period and must not be refused for it, so a limit pays for its 42 periods when it is
put. That overcounts young workspaces. Measured on 20,000 workspaces with two per-minute limits:

| Bytes | In the heap | Estimate |
|---|---|---|
| A new workspace | 2,027 | 7,389 |
| The same after 60 periods | 5,086 | 7,389 |
| A hold with a 36-byte key | 151 | 159 |

Past periods are now kept encoded, in one array for each limit. Their format on disk did not change.

## What went wrong on the way

- Eight workspaces reserving in batches left 0.3 MB of 21 free, where the rule promised 1.6. What was still in the log
  was missing from a workspace's own use. After a restart the node was 2% over its budget, since restored pages
  are half full, and nobody could have reserved. Now that is counted, and small workspaces have a margin.
- A refused sign-up took two seconds, because the forwarding node resent it. The refusal now asks for a long wait,
  and the resender passes such an answer on at once.
- Packing lost the rule that a `lifetime` period also holds the instants before its start, which made budget. The
  unit tests passed, and the simulation's conservation check failed within five seeds.

A refused change still writes a key record. Without it, a late copy of a DELETE that was answered `not_found` would
delete a limit made since. Records expire, and have their own bound.

Not done: placement refuses replicas that do not fit, but moves none to even out memory.

## One figure for a split workspace

0.2.0 had three. A hold counted the workspace's ranges on the leader's node, a PUT counted home's account, and a split counted
16 KiB a child against the whole budget. 48 limits in 256 ranges come to 39 MiB by those sizes, on a budget of 20. Other tenants got `busy`,
and an emptied node refused its snapshots.

Now all go by what the workspace takes on the node that has most of it. Heartbeats carry each node's 32 largest split
workspaces, because a leader with one of its ranges would otherwise fill a follower with thirty. A hold still costs one comparison with a figure
that is summed once a turn, and a workspace at a range's end a hash look-up for each replica more.

A new limit reaches ranges on nodes that home's leader may never hear from:

| Option | Why not |
|---|---|
| A holder refuses to adopt the plan | The PUT is logged by then, and could never be acknowledged |
| Home asks every holder first | A new message, a census before each PUT, and a repair undoes the answer |
| Count the holders that home knows | Home is not told of a split, so a burst of PUTs after one passes |

We chose to judge a limit or a split as if one node had every range, with their number taken from the width of the local ones.
That is exact on three nodes, and cautious on more: it also covers a drain, and home's link to each holder. Holds count only where they are, so more
nodes still carry more of them.

Reading the rule again found more ways out than the report had:

- The rule compared with what was free before the growth. That is the same for a hold, but let one split take the whole budget.
- A PUT and a split that were both in the log each missed the other.
- All of a workspace's ranges split at about one time, each of which fitted alone.
- A split workspace keeps 25 hours of minutes in each range, with a link in each: 128 KB where the limit had paid 3.

The costs: a workspace at its share is not split for its load, and a deleted limit had to stop paying for periods that it will never
have, or nothing could make room. A change of size still goes by home's account alone, so that a leaking workspace can be cut.
Not covered: a node with a smaller heap that shares none of the workspace's ranges with home's leader.

## Expired holds

A denial must not count a hold that ended over a second ago, and no sweep can promise that after a freeze.

| Option | Why not |
|---|---|
| Expire them all in the apply of the next entry | It stops the decision thread for as long as there are holds |
| Keep the overdue sum, and subtract it | A split hands over holds without visiting them, so no range knows its sum |
| Refuse all of the workspace's calls until they are swept | Charges that fit anyway would wait |

Instead the evidence is withheld. A holder with an overdue hold does not answer a census, and a sole holder's commands carry
a proof that proves nothing. Neither changes a rule of apply for old entries.

The first change to the simulation, a tiny sweep and bursts of abandoned holds, missed both planted bugs in 200 seeds:
the budget was seldom tight just then. A step that holds all that remains, freezes, and charges half of it caught them in 15 and 4
of 200.
