# Raft

## The problem

A node has hundreds of ranges, each a Raft group, and one disk. Ranges split and move under load, a
seed must replay a whole cluster, and a node may come back with an old copy of its disk.

## Why not a library

Three were measured on three JVMs sharing 14 cores, with `fsync` on and 64-byte commands.

| 128 groups, 30,000 commands a second | Reached | p99, ms | Cores | Failover |
|---|--:|--:|--:|--:|
| Ratis 3.3.0 | 9,500 | 23,000 | 13.4 | 2.1 to 3.3 s |
| SOFAJRaft 1.4.1 | 30,000 | 77 | 12.8 | 1.7 to 2.0 s |
| SOFAJRaft on a shared log | 30,000 | 184 to 1,862 | 10.8 | |
| MicroRaft 0.9 on a shared log | 30,000 | 2.6 to 10.9 | 1.6 | 1.0 to 1.2 s |

One event loop with one log and one sync is the cheap shape: a lone `fdatasync` took 0.2 ms, and 384
at once took 19 ms each. Only MicroRaft fitted that shape, and it had five bugs that we could
reproduce. With faults aimed at replica moves, 140 of 2,000 seeds diverged and 25 had two leaders. So
we kept the shape and wrote the core. `BorrowedBugsTest` has the five, and three from the trackers of
braft (182), etcd (7625) and CockroachDB (16749).

| MicroRaft | Here |
|---|---|
| Four voters commit on two copies | A majority of four is three |
| A refused pre-vote raises no term, so elections never end | Refusals carry the term |
| Snapshot, restart, snapshot: the leader throws | The core never holds a snapshot, it only asks for one |
| A leader that removes itself counts itself | A leader cannot remove itself |
| Learners count towards leases | There are no leases, and learners count for nothing |

## Choices

- **The core holds back its own promises.** Each write returns a ticket, and votes and
  acknowledgements wait inside for `persisted(ticket)`. etcd's way, a batch that the caller must write
  and send in the right order, leaves that rule to every host. A follower acknowledges once per sync,
  and answers heartbeats with what it has synced, so a slow disk does not look like a dead node.
- **No probing state.** A rejection names the last entry that could match, and the leader streams
  from there. A round number makes one loss cause one resend. A 5,000-entry divergent tail under
  20,000 new entries is repaired by one rejection; MicroRaft took 20 s, an entry a round trip.
- **A handover tells the successor to stand.** At first it carried the leader's vote. That vote was
  known only to a message in flight, so a restored sender could vote again in that term. Having the
  successor void handovers from a node that has since asked it would also work, but is one more rule to
  get right. The leader now syncs its vote while the handover travels, and gives it when asked. That is
  two more hops and two fewer syncs in a row: 6 virtual ms either way. Since 0.4.0 a successor [seldom needs to stand](handover.md).
- **No read index and no lease.** See `reads-through-the-log.md`.

With 500 groups of three replicas on one thread, no codec and no disk, an entry cost 0.5 to 1.2 µs
for all three, and an idle replica about 1.5 µs a second (a throwaway loop, on a busy machine).

## Failover without split votes

When a leader's process dies, all its followers learn it in the same millisecond. Random timeouts
would make that cost hundreds of milliseconds, so all stand at once and the pre-vote sorts them out:
the better log wins, then a rank that differs by group. Virtual milliseconds until the new leader
serves, over 10,000 seeds with hops of 1 to 3 ms and syncs of 1 ms:

| Five voters, connections reset | p50 | p99 | Worst | Split votes |
|---|--:|--:|--:|--:|
| Each backs one pre-candidate until its next ticks | 22 | 120 | 645 | 0 |
| A backer switches to a better one | 19 | 24 | 373 | 13 |
| And the better side of a tie stands again soon (kept) | 19 | 24 | 119 | 13 |

The first lost to chains: 2 backed 5, which backed 3, which backed 4, and nobody had a majority. Three
voters take 18, 26 and 29 ms with no split vote. A silent failure takes at most 1,124 ms.

A wrong guess was that nothing arrives from a leader after its connection resets. One late append gave
a follower a longer log than the candidate it had just backed, and cost 450 ms. A lost leader's
appends are now ignored for one heartbeat.

## Old disks

Any restart may be a restored copy, which has forgotten votes and acknowledgements. The plan was: ask
every other voter under the newest membership heard of, count as having voted in the highest term
heard, and vote only for logs as recent as the best one heard. That is right for one old disk and
fixed members. It was wrong in six ways.

| What broke | Found by | Rule now |
|---|---|---|
| A deposed leader's uncommitted removal excuses the very voter that knows better | Working through the design | Ask under the newest committed membership and every uncommitted one after it |
| Two voters promote a third. The leader commits earlier entries with the learner before anyone else has the promotion, then forgets it | Random faults, 1 seed in 10,000 | Nothing commits until the quorum holds the membership that makes it one |
| Four voters promote a fifth, two of them forget it, and only the learner remembers | Random faults, 1 seed in 3,000 | Learners are asked too |
| A learner whose promotion only it holds stands with the forgotten vote: two leaders in a term | Spin | The same. The first fix had asked learners only beside an even number of voters |
| A leader removes itself, counting a forgotten acknowledgement, and is then not asked | Spin | A leader hands over before it is removed, and the best log is never before the newest committed membership |
| Of five, A forgets an acknowledgement and hears C. C then acknowledges, leader B commits, forgets too, and answers A | Spin | An answer from another recovering replica voids the answers so far |

The last three were in code that had passed 200,000 random runs. Two more rules came from runs that were
safe but stuck. A later answer replaces an earlier one, because the best log may have been lost since.
Only a node that knows it is a voter sets the bar, because a learner with the best log never stands.

Answers and votes echo a random number drawn at each start. When a leader sees a follower's number
change it cannot tell which is newer, so it forgets both and trusts only replies to what it sends next.

### The price

- While any member is gone, a second one that restarts does not count until the first returns or is
  removed by a quorum of the others, or an operator vouches for its disk.
- A new replica cannot know that it is new, so it recovers too. A dead voter must therefore be removed
  before its replacement is promoted, and the group has two voters in between. Letting a learner hear
  only a majority looked safe for odd groups but not for even ones, and was not pursued.
- A copy of a disk from when its group had one voter elects itself. Nothing in the group can notice.

## Stalls that only the whole cluster showed

The group's own random test heals every fault before it demands progress, and shipped snapshots in
20 ms. The cluster's simulation loses nodes for good, and found two stalls in 32,000 seeds.

- With one voter dead and the other needing a snapshot, that follower sent only rejections, which did
  not say that it counts. The leader gave up after 800 ms, the new term ended the snapshot, and so on
  for ever. Rejections now say it.
- A recovering replica waited for a dead learner whose addition had been overwritten, because it never
  asked again those who had answered. Now it does.

It also lost a two-voter range to one damaged disk, since an empty replica never voted. An empty voter
now asks when a candidate asks it, and votes once every member has answered.

At first it also waited for `vouch` if another voter was empty, in case both had lost data. But a voter
that missed a split is empty too, so one damaged disk stopped the child: 5 seeds of the first 16,000 in
a long run. With five replicas `status` named the same voter again and again, and two were needed.
The operator knew no more than the node, so now only a replica on a *damaged* disk abstains beside an
empty one. Two whole old copies from before a split go unnoticed in the child, as they do in its parent.

A pair that lost one disk for good stayed down, though its survivor had every committed entry. Keeping
the dead third voter longer only moves the window, so the survivor can now drop the other on an
operator's word; see [vouch.md](vouch.md).
