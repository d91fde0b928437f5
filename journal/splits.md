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

## Against freezing and copying

`experiments/freeze-and-copy.patch` is the rival at its cheapest: each replica copies a child's
records into files of its own on the same disk, with no network, and the child refuses requests until
its copy is synced. Both ran `./tallyhall bench workloads/hot-split.json --nodes 8 --rehearse 10`,
with all nodes and the generator on one 32-core AMD EPYC VM. The workspace had about 7 million
records at the split. Every audit was clean, with nothing undecided.

| | In place, three runs | Freeze and copy, one run |
|---|---|---|
| p99 of the split's second | 105, 80 and 48 ms | 7,340 ms |
| Seconds from the split on with a p99 over 1 s | 2, 0 and 0 | 10 |
| `moving` answers in the whole run | 3,709, 236 and 1,210 | 444,849 |
| Neighbours' worst second | 708, 126 and 140 ms | 1,081 ms |

A day's records are a thousand times as many, and a copy's pause grows with them.

## The first attempt at 10 ms

The diagnosis in this section turned out to be mostly wrong; [worst-second.md](worst-second.md) has the causes.

In those three runs the hot workspace's p99 was 405, 113 and 125 ms, and its worst second 1,277, 244
and 317 ms. The VM's host kept its cores waiting for 270, 100 and 18 core-seconds, so the runs rank as
the host's load does. The split's own second is not the worst, and the 32 ranges had leaders on all 8
nodes within 4 s. The causes, found on a 27-second cut of the workload by sampling each thread's CPU,
profiling, and logging slow turns, collections and deoptimizations on one timeline:

- **The machine is nearly full.** The nodes use 15 cores, over half of it in the kernel, and the
  generator much of the rest. With 264 callers almost every request is its own packet. The generator's
  own lag, which counts as waiting, had a p99 of 31 to 133 ms. With `--share-connections` the lag was 2
  to 5 ms, and the seconds after the moves had a p99 of 8 to 20 ms.
- **Before the split one thread decides everything, and is 65 to 80% busy.** A sixth of that is cache
  misses in the table of holds, and an eighth is waking other threads. A concurrent collection (0.4 s,
  every few seconds) or a deoptimization slows it enough to build a backlog, and hedges then add to it.
- **The moves.** Spreading 32 ranges takes about 80 snapshots, which begin 3 s after the split and
  compete for the same cores. They gave the worst second in all three runs.

| Tried, one run each | Result |
|---|---|
| G1, young generation adaptive or 256 MB | Pauses of up to 311 and 43 ms. |
| Generational Shenandoah with huge pages | The hot thread fell from about 66% to 53%, together with slower turns and fewer I/O threads; the spikes stayed. |
| No uncommon traps (`PerMethodTrapLimit=0`), also with less inlining | Deoptimizations all but ended; the spikes stayed, and less inlining took the thread to over 90%. |
| C1 alone, so nothing to deoptimize | Too slow: the thread saturated and 519,638 requests were undecided. |
| Turns every 200, 500 or 1,000 µs | Medians of 3.8, about 6, and 6 to 7 ms, for 14.5, about 13, and about 12 cores. 200 stays. |
| One move at a time, and handovers 40 ms apart | No clear gain. |
| A turn's 512 starts shared by demand, not equally | Kept: equal shares could cap the hot range near its offered rate. The spikes were blamed on that at first, and stayed. |

Two harder cases were run once each, and also miss. With 800,000 holds open the split's second had a
p99 of 876 ms and the worst 2,228 ms, but the host took 978 core-seconds from that run, so it says
little. With 100 million keys of history the cluster fell behind 13 s *before* the split and stayed
behind for about 35 s, leaving 13,562 requests undecided, with a clean audit. The hot thread was not
saturated and the log thread was mostly waiting, which suggests that the merges after loading the
history slowed every sync on the one disk that all eight nodes share. That was not confirmed.

`crash-at-peak.json --scale 0.2 --nodes 8` ran twice, but only on 22 cores shared with other work. Both
audits were clean with nothing undecided. The p99 was above 50 ms in nearly every second, before the
crash too, so these runs cannot show what the crash costs. In both, the 16 ranges stayed led by 4 or 5
nodes for the 12 s after the split.

Not tried: a machine for each node, which is what the design assumes; and serving a backlog oldest
first for longer, since turning to the newest after 10 ms makes a short stall cost its oldest
requests a refusal and a retry.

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
