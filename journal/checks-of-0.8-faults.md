# Trying to break the containment of faults

A model that had not written [the containment](containment.md) attacked it on real processes, and then mended what it found.

## Method

A Java agent put a hook at the start and at each return of the methods of the ledger and of a range's leader, apart from the few classes that do the containing. It threw from hooks chosen at random, so a rare path was hit as readily as a busy one.
It could also throw at the same command on every replica, or at splits and merges. Where no guard was on the stack, it only noted the place.

The load and its checker were those of 0.7.0's checks, which share no code with the product. Callers resend charges, streams, records and refunds to four workspaces with grants, rollover and subjects, while ranges split up to 32 ways, merge and change leaders.
At the end all nodes are killed, and every key, period, subject and line item is read back. The machine was crowded, so the runs had only a few hundred calls a second.

| Run | Planted | Keys | Broken promises |
|---|---|---|---|
| Leaders | 652 exceptions at 410 places | 30,584 | None |
| Apply on one, two and all replicas, splits and merges, restarts and backups | 65 stops | 8,858 | None |
| Apply again, with two lanes and a kill | 45 stops | 20,194 | None |
| Two upgraded nodes beside one of 0.7.0 | 99 exceptions in leaders, 35 stops | 11,867 | None |
| Four nodes with moves, after the fixes below but for placement's | 174 exceptions in leaders, 36 stops | 4,044 | None |

In the first two runs the checker flagged 159 denials of subjects that it takes to be far from their limit. The low rate had scaled that limit below a single charge, and each of those denials was explained by the subject's own calls. The later runs had a larger limit.

A backup that was taken while seven ranges were stopped was restored. It had every key from before the time that it named, with the same decisions. In the two workspaces with monthly limits, the usage was the sum of the keys' bills.

Holding an entry's records until its end changed nothing that the checker saw. By reading, every look-up from inside an entry waits for the store, and its callers already coped with an answer that comes later from the disk.

## What broke

### The log grew without bound

A bug that only one node has, as early in an upgrade, stops that node's replica at every entry of a busy workspace. Each snapshot came before the last good state had been read, and the next entry spoiled the state again.
A checkpoint needs every state, so none was taken. The longer the log grew, the longer the read took. In 110 s the node had 405 MB of log and 224 snapshot files, and its peers had 48 MB.

| Option | Verdict |
|---|---|
| Never take a snapshot before the last good state is back | Every lone stop would wait for a read of the whole log, and two ranges that stop in turn could still keep the checkpoint out. |
| Ask for no snapshot meanwhile | The request is also how a leader learns of the stop, and Raft offers snapshots unasked. |
| **Refuse snapshots for stopped replicas while a checkpoint is due and waits** | Chosen. Each replica can then stop only once more, so the wait ends. A disk that fails to give the state lifts the refusal. |

The same load then left that node with 64 MB of log and 15 snapshot files at its end.

### Smaller finds

| Find | Fix |
|---|---|
| A range could be merged away while both followers were stopped. They then dropped entries that they had not applied, so only the leader had those keys until the repair. | A merge waits while a voter says that it has stopped. One that stops too late to say so keeps its log, since the absorbing replica stops with it. |
| A sweep that threw on one workspace never reached the holds, alerts or due changes of those after it. | Each workspace's part of a sweep is guarded alone, and is put off until the next term. |
| An alert on which the sender threw kept its place in the line that a lane's ranges share. After 64 tries, no alert would have been sent. | The place is counted once the sender has taken the alert. |
| Placement's questions about where to split and whether to merge read the ledger with no guard, so an exception would have ended each leader's node in turn. | They are chores of the leader. |
| `backup` failed for the whole cluster beside one range whose stored state could not be read. | It copies the stored bytes unread. They are from the last checkpoint, so a later copy in the folder is kept instead. |
| A stopped range holds back the time until which a backup is complete. Hourly backups were told apart by that time, so all but the first and the last were deleted. | They go by the time of their newest range. |

The first, third, fourth and last of these were shown only in unit tests.

## The simulation's new excuses

The simulation was changed to [ask for less](seeds-of-0.8.md#where-the-simulation-asked-too-much) in five places. They were judged by reading. No check of an answer changed.

- Clocks are set by the operator only if half of the nodes or hosts are wrong, and only if `status` says to. That follows [the rule for time](../core/cluster.md#time). With two hosts it excuses one wrong clock among three replicas, so the promise that a cluster repairs a minority unaided holds only for a minority of its hosts too.
- A lasting fault begins with right clocks, and a host stops sharing its clock before a leap, only where most of some range is concerned. Both are outside the promises. They apply to the whole cluster, so those seeds test a little less.
- A range is excused beside a dead node only if a slow voter was silent for as long as the dead are waited for, its removal is logged, and the running voters are no majority without it. That is the second loss before a repair, which the manual names.
- The cut at both ends of a move now strikes the two nodes that it names. That is as strict as before.
- A pause's end gives a leader the same time to show progress as a new leader gets, once.
