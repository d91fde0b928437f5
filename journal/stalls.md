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

In 0.8.0 a replica that was refused such a copy deleted its own records of the range, if the range had committed an entry that it lacked.
That [lost keys](bugs/two-replicas-give-up-their-keys.md), and a replica now [writes only what it lacks](copies-that-fit.md). These were the other options then:

| Option | Why not |
|---|---|
| Set the files aside and join as a new member | That frees no disk, copies every range and not only the one that is behind, and needs the directory. |
| Remove the voter and add it again | It needs a majority, and the stall matters most when this replica is needed for one. |
| Store the marks by which a sender knows what was missed | It does not help when the sender was itself filled by a copy. |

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
On eight seeds, the stall of the busiest relay cost a node 2 to 8 handshakes, where it had cost 80 to 106. `status` was right within 5 s of the cut in all eight.

## An answer to a census needs no time

Over slow links a leader confirms its time before it starts a call, and it did so for every message too. A census's answer thus waited for a round trip at home, though the reader and the holder had each waited for theirs.
That was the fifth round trip of a read once slices were dealt to a far node. It is gone, and `SlowLinksTest` allows four again, with the default placement.
The question must still wait at the holder, whose stale time could otherwise hide an overdue hold.

## Overdue ends are merged in one round

**The problem.** A model that tested 0.7.0 saw a busy workspace with grants nearly stop for 29 to 40 s after a fault on saturated cores, and thought that it might be plain overload. It is not, and it need not end.
Its load, at 12,000 keys a second on three nodes, stopped in every run once a split had been stalled for 3 s. Some 40 keys a second were decided from then on, with every decision thread full.

A trace at home showed the cause. Ends of holds from before a grant must keep their order, so home granted only those within 250 ms of the oldest, and put off the rest. The next 250 ms needed a census, a recall and new claims.
That took over a second on full threads, so the ends fell behind by 0.85 s each second. Their room stayed held, so new calls were put off too. Each refund or grant also made every holder claim all its ends again, which kept the threads full.

**The rule.** A holder claims all its overdue ends as one sorted run, and says with it before which instant it has no other. Home logs the runs in the order of the instants, and does not wait for verdicts.
Since an end may still be put off at apply, each names the one before it, and is put off with that. Apply sees home's own holds by itself. If a holder's run does not come, the waiting ends are judged as before.

| Step, in the order of building | What the trace showed next |
|---|---|
| Merge the runs, and rest after any end in a row is put off | It rested nearly always, and the ends still fell behind by a second each second. |
| Rest only after waiting in vain, and poll 128 parked requests in a tick, not all | They caught up after 40 s. Callers' own releases and reports on expired holds bypassed the runs, and cut them short. |
| Whatever is asked of an expired hold joins the run | They lagged by 1 to 2 s in one run, and by 12 s in another. Each of 32 holders waited for another's next run, so they took their rounds one after the other. |
| When the holder in the way has had its run, home puts off all the rest, so all begin the next together | One run recovered. In others a single hold did not end for 6 and for 20 s. |
| A subject makes no new claim while one of its late ends waits for its pending ones | All runs recovered. |

By reading, that last hold had overrun, and its subject's room depended on pending claims. Home put each of those off for that very hold, and their callers sent more. No small test shows it yet.

| Three nodes and two callers on ten quiet cores, 12,000 keys a second | Before | After |
|---|---|---|
| Keys decided in a minute, with splits that stall for 3 s | 256,000 to 314,000 in four runs, and hardly any in their last 20 s | 581,000 to 669,000 in four runs |
| How far the ends fell behind | Without limit | 3.7 s at most |

Only one of the runs before was on the parent commit, with 281,000, and the others were on an earlier build. The runs after had the trace in them.
Three of the four were back at the full rate when they ended. The fourth was at four fifths of it, with 80,000 calls open. The nodes have no time to spare at this rate, so a backlog drains slowly.

| Option | Why not |
|---|---|
| Wait for each window's verdicts before logging the next | It needs no new format, but a commit on a full thread takes nearly as long as the window. |
| One command that sorts all holders' claims at apply | Home's own ends are commands on their keys, and could not be part of it. |
| Let a holder send its next run before the last is judged | After one end is put off, the old and the new ones block each other in turn. |
| Give up the order | It would change bills. |

`DueOrderTest` passes 1,500 seeds, and fails 9 of 400 if the merge ignores the order. None of them needs the check at apply, so `EndTurnTest` covers that.

**What it does not mend.** In one range, each end still visits every grant. And beside a node that is 3 s away, a grant of a workspace with eight ranges [still takes](bugs/far-node-slows-split-grants.md) 70 s, since most of that is censuses.

## A zone's cut on 24 servers

Two runs of `brief-slice.json` cut off 8 of 24 servers for 12 s, one on the build before this work. Both left nothing undecided.

| The fleet's p99 by second, ms | The two before | From the cut | From the healing |
|---|---|---|---|
| First run | 227, 1,884 | 1,237, 477, 860, 565, 514, 328, 140 | 1,245, 852, 234, 109 |
| Second run | 119, 118 | 2,277, 1,688, 881, 504, 313, 274, 178 | 537, 578, 223, 340 |

So the rest took 6 s to become normal, and the goal is 3. We changed nothing for it. In the first run no surviving node called itself slow, or logged a range without a leader for 3 s, and the slowest servers lost a third to a half of a core to their hosts.
