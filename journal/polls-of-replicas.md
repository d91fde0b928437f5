# A majority of replicas confirms a hold

## The problem

On real servers a hot node whose mean attempt took 70 ms gave a p99 of 800, and one of 200 ms gave 2,200. We had [inferred](credits-for-callers.md#what-stands-in-the-way) that the slowest calls were reserves, and had never traced it.
A resend may be told that its hold is open only if that was true after the resend began. So a late answer was thrown away, and the resend made the whole trip again.

## The trace

One key in 32 was stamped at each step of each attempt, in `brief-slice.json` on 24 servers (`experiments/overload/trace/`). The cells are the mean times of the slowest 2%'s first attempts, in ms. Seconds count from the first traced call.

| Second | p99 | Reserves among them | Client's queue and pace | To the I/O thread | To the decision thread | Backlog, and the wait for an entry | Log | Back to the I/O thread | To the caller |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| A usual call, for comparison | | 40% | 5 | 4 | 1 | 2 | 8 | 2 | 4 |
| 1, on cold nodes | 2,233 | 100% | 5 | 17 | 42 | 63 | 38 | 43 | 12 |
| 47, at a robbed leader | 273 | 46% | 2 | 19 | 33 | 36 | 45 | 33 | 23 |

In second 47 the sampled charges were heard after 260 to 350 ms, and reserves that had been decided as early after 390 to 530. In second 1, reserves that were decided within 200 ms were heard after 2,000 to 2,600.

- **The inference was right.** Beyond about 350 ms the tail was reserves.
- **The log is a fifth to a quarter of a slow trip.** The rest is threads that wait for a core. A proof of leadership without a sync would cross the same threads, so we did not build that way past the log.
- **Calm windows hold no robbed caller back.** Its calls waited 0 to 2 ms in the client's queue, and 50 to 100 on its own machine. Once the windows have been cut, it does fall behind the others, since equal windows give a longer round trip a lower rate.

## The options

| Option | Verdict |
|---|---|
| Give the resend the late answer | It can call an ended hold open. |
| A lease on the hold | It trusts clocks, or lets a dead caller block a commit. |
| Answer a resend with the original that is in flight | Only if that is not yet proposed. A deposed leader may hear of its commit after another has ended the hold. |
| A look at the leader, with a proof that waits for no sync | It saves a quarter of the trip at most. |
| **Ask a majority of the replicas** | One bare round trip, which needs no leader. |

Whatever ends or extends a hold is a command on its key, and is in a majority of the logs before anybody hears of it. So if a majority finds no such command after the resend began, the kept answer is still true.
[The tour](../core/README.md#a-poll-of-the-replicas) has the steps. With that, a reserve or commit can also stay queued after its timeout, as a charge does, and its resend can join it.

A replica must also be recovered, and have no split, merge or change of members among its unapplied entries. Its answer names its membership and its voters' lives, so a removed voter or a replaced process agrees with nobody.
Each checks the expiry by its own clock, with a second to spare.

## On real servers

These are single runs on two sets of machines, so their worst seconds rank nothing. The figure to read is the reserves' p99 beside the charges' in the same bad second, since a charge has no cliff. No audit found a violation.

| Build | Worst second, ms | Charges and reserves in its bad seconds, ms | What it showed |
|---|--:|---|---|
| Polls of all three replicas | 1,671 | 240 and 281; 865 and 957; 3,729 and 3,662 | The cliff was gone. A poll took 15 to 37 ms, and calls now waited in their clients. |
| ...and windows cut only for a backlog, to 100 ms of slack | 5,308 | 374 and 5,617 | Two slow nodes of a crew got 55,000 to 70,000 polls a second, and answered each too late. |
| ...and no poll for a node that owes an overdue one | 1,270 | 306 and 1,289 | A poll that began just before its timeout barred the next, and one lagging follower sank a poll. |
| ...with those two mended | 11,338 | 768 and 846 before the split; 1,833 and 8,848 after it | In a full crew, polls waited 300 ms behind the calls, and outnumbered them. |
| Polls ahead of calls, only a majority asked, 40 ms of slack; at 1.15 times the load | 90,363 undecided | 218 and 6,979 | Both followers were robbed. The leader spent a third of its attempts on polls and on commits' resends. |
| **That, with the former windows, and the promptest replicas first** | 270 | 196 and 280; 128 and 226; 209 and 383 | A poll took 6 to 28 ms, and callers heard 7 `busy`. No server lost a core, so it was an easy run. |

Two changes came after the last run: reserves and commits got their head start back, and polls were bounded.
Another model had found 7,400 polls a second on starved nodes, 88% of them late, beside 1,200 decisions. A node that is late with one now gets none for a second, and owes a client 64 at most. That case was not run again by us.
No run compares the final build with its parent on the same machines.

## In the model

These are **modelled**, by `experiments/overload/Cases.java` at a quarter of the size. Its followers are never slow, and their polls cost the leader nothing. Cells give the worst second's p99 in ms.

| Case, with the capacity in thousands a second and a load of 135 | Before | After |
|---|--:|--:|
| A stall of 100 ms, at 160 | 241 | 162 |
| Frozen for 200 ms, at 160 | 405 | 345 |
| Frozen for 200 ms, at 200 | 375 | 270 |
| A stall of 300 ms, at 200 | 479 | 374 |
| Frozen for 1 s | 1,985 | 2,001 |
| Half the capacity for 1 s | 428 | 429 |
| Commits of 80 ms for 2 s | 3,176 | 345 |
| Commits of 160 ms for 1 s | 1,702 | 693 |
| Commits of 40 ms at 120, for 2 s | 570 | 543 |
| 20 ms each way at 120, for 2 s | 888 | 885 |
| A storm on one beat, at 250 | 4,288 | 4,065 |

Polls alone left the row with commits of 80 ms at 3,101. The commits' own resends filled the windows, since they go first. A commit's late answer cannot be kept, because a later report may bill more.
So a commit now stays queued and is joined like the rest, and while no round trip fits its timeout, the resend of a decided one goes behind all other calls. That gave 191 on that build. **The price is that such a commit is confirmed up to two seconds later.** It has been billed meanwhile.

On a scarce budget behind links of 40 ms, callers with a timeout of 100 ms had left thousands of calls undecided. Two runs of that case decided all 95,706, the second with a p99 of 963 ms. Both came before the bound on polls. It left 38 reads and 90 resends unanswered.
A third shared its eight cores with a test suite, on a machine at a load of 60, and left 49,577 undecided.

## Callers of 0.7.0

That client sends a call that has waited for its window with whatever time is left, and drops the late answer. Small windows therefore wasted the node's work.
A connection of version 4 with timeouts under 400 ms now gets no small window, and is refused if it would queue for a quarter of its timeout, much as 0.7.0 did.
In the model, with the windows that lost, a freeze of 200 ms costs it 562 ms, where it cost 2,122, and 709 on its own nodes. A storm on one beat costs it more than before, 11.4 s against 5.4. The client was imitated, and its jar was not run.

## What lost

- **Windows that shrink only for a backlog** (`experiments/overload/windows-by-backlog.patch`). The rule is one line of Little's law, and needs about half of the constants. In the model it won or tied nearly everywhere, and 100 ms of slack halved the wait of robbed callers.
  On real servers it let a full leader's trip grow to 150 or 250 ms. **A late answer is not free:** each reserve then needs two polls, and each commit a second trip. The model showed that only once polls cost the leader something, as they do in a crew.
- **Wider windows for callers that lag,** by the inverse of their rate. The robbed callers' p99 fell from 864 to 691 ms in the model, and a third of the other rows rose by 3 to 9%.
- **Telling the node a reserve's real timeout.** The node then refused it in every short stall: 228 ms in the first row, against 159 at that size.
- **Sending a reserve whenever its turn comes.** In a modelled crew with robbed callers that gave 1,666 ms, against 709 if it gives up its place once a round trip no longer fits.

## What stands in the way

- **The retry storm did not gain.** On an empty machine of 32 cores it drained in 3.1, 3.1 and 2.6 s, against 3.2, 2.6 and 2.6 before, and the goal is 2. The generators' lag at the p99 rose from under 3 ms to 11 or 15, which we did not trace.
- **If both followers are slow, or the caller's own machine is, the cliff is still there.** No answer can then be confirmed within a timeout.
- **The windows are still cut too far after a hiccup.** In one traced second they were 31, and calls waited 33 ms in their clients for a node that took 18. `Credit` keeps its constants.
- **Not every caller gains.** Java's `charge` and `reserve` with a short timeout get kept answers and polls when the program repeats a key, but do not stay queued.
  Over HTTP, a resend gains only if it reaches the same I/O thread while its original is under way.
- **The slow start on cold nodes** was this cliff in the run that we traced. In the earlier run that took 26 s, the later leader was nearly idle until second 15, and another server lost over a core throughout; that run has no trace.
