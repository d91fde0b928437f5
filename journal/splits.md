# Splits: one entry, nothing copied

A hot workspace has to go from one range to 32 at 80,000 requests a second while clients resend keys.
A resend must meet its record, and the workspace has 6.9 billion of them after a day. Every
millisecond of pause queues 80 requests.

## The choice

**Split in place.** One entry in the parent's log names the children, their bounds and their first
leader. Each replica that applies it narrows the parent, hands holds and budget to new state machines,
and starts the children's Raft groups over the same record store. The children's first state counts as
entry 1 of term 1, in which everyone has voted for the proposer, so it serves them in the same turn.
The path has no sync, checkpoint or election: one log record, written with the next sync, says that
the children were made. Spreading them over other nodes is a separate, ordinary move.

Other ways to start the children:

| Way | Cost |
|---|---|
| Elect in each child | An election timeout, or with a nudge two more round trips and two syncs. |
| Whoever leads the parent when the entry applies leads the children | Wrong: two replicas can each apply it while leading. |
| Seed a library's group with a snapshot | Measured earlier with MicroRaft: 5.6 ms for 31 children with early messages buffered, up to 524 ms without. |

## What can go wrong, and what handles it

Each row has a test in `SplitTest` or `LyingDiskTest`.

| Execution | Handling |
|---|---|
| The named leader restarted before the entry applied, and may have led the child already. | Its child starts as recovering, and an election follows. |
| A child's messages arrive before the split is applied. | They are held while a local replica covers the child's first position, for at most 3 s and 8 MB. The parent's commit leaves in the same frame, so they usually wait for part of a turn. |
| A replica skips the split through a later snapshot. | Nothing covers the child, so an empty replica is made and sent a snapshot. |
| The split arrives after that empty replica has voted (CockroachDB's #16749 overwrote the vote). | The split fills it, keeps its term and vote, and leaves it recovering. |
| The split arrives after a snapshot has built the child (like YugabyteDB's #32697), or after the child has moved away. | The child is not made. |
| A crash comes between the split and a child's first write (CockroachDB's #20939). | Both are in one log, in that order. |
| A split and a membership change cross. | The leader proposes one at a time. Children get the voters only, so a long move never holds up a split. |

One more was found while designing snapshots. A and C commit a split; C has not heard of the commit; B
is far behind and gets the parent's snapshot from after it. A dies, B leads, and sends C a snapshot
too. C skips a split that it had acknowledged, and the child now exists only on the dead node: one
crash has lost data. So a snapshot names its group's recent split entries, and a receiver that holds
one of them applies it before installing.

## Overlapping replicas are allowed

Other systems refuse a snapshot that overlaps a local replica, because it would overwrite that
replica's keys, and then need a way to get rid of a stale replica that blocks the snapshot. Here
records are only ever added and each machine has its own state, so an overlap harms nothing: the stale
replica can commit nothing, and catches up or is dropped in its own time. The one refusal is of a
snapshot older than a local replica that it overlaps, whose import would wrongly mark that replica's
damaged records as repaired.
