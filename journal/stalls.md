# Stalls that outlast their fault

The goal is that once a fault has passed, no call that still has time stays undecided. Each section is one rule.

## A probe for load balancers

`/health/ready` answered two questions: whether the next node may be stopped, and whether callers should come here. A node that restarts while most others are gone can never say yes to the first, so balancers dropped it though its ranges decided.

`/health/serving` answers the second. It passes once the node has caught up in every range that has a leader, and one of them has. A range counts as leaderless after 3 s, which is longer than an election.

| Option | Why not |
|---|---|
| Pass as soon as any range decides | Kubernetes has one probe for its service and for its disruption budget. A node that is still catching up would let the next one be evicted. |
| Weaken `/health/ready` | Operators' scripts go by it to restart the next node. |

The pods use the new probe, so Kubernetes' rolling update could no longer be trusted with them. It had [never waited for every pod](bugs/chart-upgrade-stops-a-second-node.md) anyway, and a script replaces it.

## A replica gives up its records for a whole copy

A sender that has restarted no longer knows which records a follower has missed, and sends them all. Unless the files were alike, a node that was over half full had no room for both copies, and stayed behind until its keys expired.

When such a copy is refused, the replica now counts its own records of that range as lost, and its files are rewritten without them. The next attempt fits, and ends the loss as it would after damage.
It does so only if the range has committed an entry that it lacks. A majority without it then has everything that it gives up. Only files that exist at that moment are marked, so no later record can be dropped.

| Option | Why not |
|---|---|
| Set the files aside and join as a new member | That frees no disk, copies every range and not only the one that is behind, and needs the directory. |
| Remove the voter and add it again | It needs a majority, and the stall matters most when this replica is needed for one. |
| Store the marks by which a sender knows what was missed | It does not help when the sender was itself filled by a copy. |

A node that is too small even for one copy gives up its records in vain. It is reported as full, as before.
On real processes, a node with over half of its index memory in use was refused its copy, gave up its records, caught up and replayed an old key (`half-full-node-stays-behind`).
What is left is that copies which do fit still lie beside the records that they repeat, until their window is closed, so for about three hours. A node that is nearly full can wait for that long.

## Sign-ups go by a copy of the default

One side of a cut [must wait](bugs/plans-range-gates-sign-ups.md): the sign-up, or the change of the default. It is now the change, as it is for a split workspace's limits: it is made at once, and acknowledged when every range has logged its copy.
A sign-up still reads the plans first, so nothing differs while they can be read. Only after a second of silence does it go by the copy.

The copies are sent to stretches of the keyspace that halve with each answer, up to 64 at once. A split gives the copy to each child, and a merge keeps the later one. An apply waits until the copies are current.
The price is that a change of the default answers `unknown` while any range is unavailable. Withdrawing all copies before a change, which we had thought necessary, would have made sign-ups wait in just that case too.

## An old route is no reason to dial

When a relay stalled, its callers [all asked the busiest range's leader](control-plane-under-load.md#a-stalled-relays-callers-still-dial-one-node) for a route that they had already.
Now a node in a large cluster asks a stranger only for a position whose route it lacks. A route that has really changed is corrected by the first message that is sent by it.

With that rule alone, `SmallMachinesTest` failed later, as it had with both earlier attempts: `status` was wrong 10 s after a zone's cut. The trace showed an older fault.
Two of the three relays lay in the lost zone, so the third took 150 handshakes of 50 ms and answered nobody for seconds. Relays were the first member of each 64, whatever its zone. Now the zones take turns.

## An answer to a census needs no time

Over slow links a leader confirms its time before it starts a call, and it did so for every message too. A census's answer thus waited for a round trip at home, though the reader and the holder had each waited for theirs.
That was the fifth round trip of a read once slices were dealt to a far node. It is gone, and `SlowLinksTest` allows four again, with the default placement.
The question must still wait at the holder, whose stale time could otherwise hide an overdue hold.
