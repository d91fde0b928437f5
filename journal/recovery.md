# Recovery: one log, one checkpoint, and disks that lie

A node has many Raft groups, one log and one record store. Three things make its recovery harder
than one group's. A split creates groups without writing their state. A log entry is the only copy of
its key records until they are sealed. And the disk may be an old copy, which looks like any restart.

## One checkpoint for the whole node

| Option | For | Against |
|---|---|---|
| A checkpoint per group | Writes only busy groups. | A parent's checkpoint past a split must wait for every child's, across dropped children and snapshots. Idle groups pin the log until they are rewritten too. Up to 257 files and syncs follow a split. |
| A round that freezes one group per turn | Spreads the freezing. | A split can fall between two freezes, so replay needs a start point per group and rules for children of parents frozen earlier or later. |
| **Every group frozen in one turn, one file** | A split is wholly in the file or wholly in the log after it. Nothing pins the log. | Idle state is rewritten each time, and all freezes share a turn. |

The first two were designed on paper and not built. The third has no ordering rule beyond two: the
records are flushed, and the log is synced, before the file is written. Its cost is bounded by taking
a checkpoint after 48 MB of log or twice the last checkpoint's size, whichever is more, so
checkpoints write at most two thirds of what the log does. The interval is drawn at random from its
last quarter, or the three replicas of a hot range would all write at once.

One shared log was decided by earlier measurement: a raw `fdatasync` took 0.2 ms, and 19 ms with 384
files syncing at once.

## Replay is a journal of events

The log holds more than entries and votes: also "this split was applied and made these children",
"this replica started over from this snapshot file" and "this replica was dropped". Replay repeats
them in order. A child's first entry follows its split's record in the same log, so no crash can keep
the one without the other, and a parent is applied through its split, putting its records again,
before a child or a snapshot is looked at.

A first design replayed up to the logged commit index. That can run ahead of what the live node had
applied: replay would make a child that the live node made only later, after dropping an empty one of
the same name, and the later records would then belong to nothing. Logging the split's application,
with the list of children, leaves replay no decision to make.

Entries after a group's last split are not applied during replay. They go to Raft as its log, and are
applied from there. After a power cut on all nodes the slowest follower is then a few entries behind a
leader that still has them, and needs no snapshot.

## Damage

| What is damaged | What happens | Why not more, or less |
|---|---|---|
| The log's last frame | It is cut. | It was never acknowledged. |
| An earlier frame | Replay stops there. | The result is an old disk, which the restart rule covers. |
| The checkpoint | The node starts with no replicas; leaders' messages make empty ones. | The log means nothing without it. |
| A snapshot's file | That replica is empty. | |
| A record file | The replica keeps its log and vote, answers no look-up in those bounds, hands over leadership, and asks its leader for the records. | The first plan emptied the replica. Then bad sectors on two nodes could have lost acknowledged entries from two sound logs. |

Files that are sound but missing or of different ages are in [mixed-files.md](mixed-files.md).

A group's only replica refuses to start from a damaged folder, and a [damaged quorum](bugs/all-logs-damaged-goes-on.md) waits for a salvage. A node that has found damage refuses
`vouch` for each replica until that has recovered; see [vouch.md](vouch.md).

One bug was found by reading the log's contract against the host: a damaged log is replayed only up
to the gap, on every start, until a checkpoint passes the gap. So anything acknowledged before that
checkpoint would vanish in the next plain crash. The node now takes no Raft message until it is written.

A review of the host against the Raft core found another. A replica dropped on the directory's word
left a tombstone without its voters, so it would answer an old disk's question like a blank replica
and hide the newer membership. The tombstone now keeps them.

The disk drill on real processes found a third. Log segments are reused, so on a full disk the log
still had room while the record store had none, and the node went on leading ranges for which it could
only answer `busy`. Leadership is now handed over when either lacks room.

## A returning follower is sent what it missed

The log in memory covers 48 MB, a few seconds of a busy node. Beyond that a follower needs a
snapshot, and the first version sent every record of the range: for a production server, a day of
keys after a ten-second restart.

- Selecting records by their time needs the host to know when a record's retention began, and an
  expired hold's can be earlier than its entry.
- Reading old entries from the disk's log only moves the limit to the last checkpoint.
- **Chosen:** twice a second each replica notes its applied index beside a mark of the store. The
  follower says through which entry it has all records, and the leader exports only the files written
  since the mark before that. No clock is involved, and any leader can do it from its own marks.

The same mechanism ends a known livelock: a snapshot that takes longer to ship than its log is kept
never finishes (an earlier trial of MicroRaft showed it). When a transfer's log outgrows the
allowance, the image is given up and the records are delivered alone. The next attempt starts from
them, so each round is shorter by the ratio of the write rate to the shipping rate.

What remains: marks do not outlive a process, and a follower that missed a split is sent each child
whole.
