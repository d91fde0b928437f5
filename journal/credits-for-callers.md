# Credits for callers, and answers that wait for their resends

## The problem

On 24 real servers every bad run had tens of thousands to millions of `busy` answers. In one run of `f12993c20`'s flow control the unsplit leader stayed in that state for 20 s, with 9.4 million refusals and a p99 of 6 s.
It answered 150,000 to 270,000 attempts a second meanwhile, and was offered 130,000 calls. So it had the room, and its work was being lost.

We counted the refusals by their message, in `retry-storm.json` on four nodes and ten crowded cores:

| Where a `busy` was made | Thousands | Share |
|---|--:|--:|
| The client's queue, at half the timeout | 1,789 | 82% |
| `Admission`, by the time that the call had left | 275 | 13% |
| `Backlog` and the log | 106 | 5% |

A refusal in the client costs the node nothing, but it doubles the caller's pause twice as fast as a timeout would. An answer that comes late costs a whole decision, and its resend another.
We did not time a refusal by itself.

The windows closed the loop. A crowded node gave its callers 50 ms of its rate, whatever the round trip was. Once that passed 50 ms the windows, and not the node, set the rate, and calls that left the client with 50 ms were answered late.

## What was built

- **A room bounds only memory.** The windows together are at most half of it, so a caller that keeps to its window is not refused for its timeout (`Credit`).
- **Windows shrink only while calls measurably queue.** Each call reports how long it waited for a thread or for the log. The rest is the time of a decision, and the credit covers it.
- **A timed-out charge stays queued for a second.** It gets only room that no waiting caller wants, so a lasting overload never works for callers who have left. Its late answer is kept for two seconds, and its resend is answered in the client.
- **A reserve or commit is sent only while a measured round trip still fits.** Otherwise it waits for its timeout, and its resend goes first with a whole one.
- **The node starts the earliest deadline first,** so charges, which can wait, make way for reserves.
- **Age counts for a minute,** where it counted for five seconds.
- **A router stops waiting for a replaced leader.** What that owes ends `unknown` as soon as another node names the successor.

The kept charges serve callers of `Router.attempt`, who have timeouts of their own. Today that is only `bench`. The Java client's calls and a node's forwarded ones wait in the same queue until their deadline, and hear late answers, so they never lacked this.
They must not outlive their deadline either: the Java client follows `unknown` with a finish-only resend, which would void a key that `busy` leaves usable. They gain from the credits, the order and the successor.

**We did not reach one exact rule.** The rooms' sizes by timeout, the remembered timeouts and the signs of overrun are gone, but `Credit` has as many constants as they had. `Patience`, the log's time limit and `RetrySchedule` remain, for stalled ranges, reads and callers that ignore windows.

## In the model

These are **modelled**, by `experiments/overload/Cases.java`: real routers, admission and backlog, at a quarter of the size. The load is 135,000 calls a second, with commits and reserves, and the timeout is 100 ms.
Cells give the worst second's p99 in ms, and in brackets the thousands of refusals that callers heard, times four.

| Case, with the capacity in thousands a second | Before | After |
|---|--:|--:|
| A stall of 100 ms, at 160 | 235 (49) | 247 (3) |
| Frozen for 200 ms, at 160 | 506 (382) | 396 (1) |
| Frozen for 200 ms, at 200 | 386 (106) | 373 (1) |
| A stall of 300 ms, at 200 | 513 (214) | 467 (0) |
| Frozen for 1 s, at 200 | 2,241 (1,986) | 1,992 (756) |
| Half the capacity for 1 s | 578 (362) | 425 (0) |
| Commits of 55 ms and 10 ms each way, for 2 s | 94 (0) | 192 (0) |
| Commits of 40 ms at 120, for 2 s | 1,374 (998) | 531 (0) |
| The capacity falls from 60 to 20 under a load of 31 | 7,688 (1,777) | 3,631 (0) |
| A move of 3 s and callers on one beat, at 250: drained after | 4.1 s | 2.2 s |
| ...at 400 | 2.5 s | 1.5 s |
| An outage of 5 s with a fifth to spare, at full size | 25,165 | 10,738 |

**A short stall costs about what it did.** The gain is in the longer shortages. The model at full size gave the old design 2,455 ms in the row with commits of 55 ms, so that row depends on the scale.

What each part gives, in the row with commits of 40 ms at 120, on builds near the final one:

| Without | Worst second, ms |
|---|--:|
| Nothing | 530 |
| The earliest deadline first | 924 to 2,876, by the size of the credit |
| Waits counted when their calls are answered, in place of when they start | 1,583. The credit swung tenfold |
| The measured round trip, and with reserves sent however late | 4,595 |
| The node's half | Collapse |

Refusing a reserve at once, in place of letting it time out, cut the first row to 189 ms and changed the others by a tenth at most. It made 20,000 to 220,000 refusals in each case, so we kept the wait.

## On real servers

One run each of `brief-slice.json` on 24 servers, within half an hour. Other changes differ between the builds too, and no two runs had the same thefts.

| Build | The hot workspace's worst second, ms | Thousands of `busy` |
|---|--:|--:|
| The former flow control, in three builds | 6,947; 4,489; 1,794 | 9,441; 5,971; 1,048 |
| Credits that took a slow log for service time | 6,128 | 70 |
| A slow log counts as a queue | 2,310 | 12 |
| Shares measured over more calls, with a surge of 1.6 times and three robbed generators | 1,286, and 549 at the steady generators | 11 |
| That, with crews and leaders that step aside | 492; 1,319 | 0.7; 7 |

MEASURED

## Wrong guesses, and what lost

- **That every call could simply wait in the node.** An open hold's state must be current, so its late answer cannot be given to a resend, and neither can a commit's. With 500 ms at the node for all calls, they went round for ever.
- **That the log's time is service time.** On real servers it rose from 20 to 400 ms with the calls in flight, since the followers fell behind. The credit rose with it, and no reserve was heard for 6 s.
- **That shares could be taken over 4,096 calls.** Each caller sends its window at once, so whoever had just sent looked busy, and the windows grew to several times the credit.
- **That the router could resend to a successor by itself.** The call's only answer was then a replay, and no attempt was known to be in doubt. `bench`'s audit found that, and the simulation's did not, since it sees the attempts at the nodes.
- **A limit in the client that aims at a round trip** (`experiments/overload/round-trip-limit.patch`). When the delay does not come from the load, it shrinks for nothing: commits of 40 ms cost 2,487 ms in place of 78.
- **Holding back reserves while answers are late** (`hold-back-wasted.patch`). Charges then kept the answers late, and the reserves starved: 1,039 ms in place of 523.
- **A head start for reserves in the client's order.** No gain.

## What stands in the way

While a round trip takes longer than the timeout, a caller that drops late answers hears no reserve at all, however the calls are ordered. That set the tail in each real run above: the median was 100 to 600 ms while the p99 was seconds.
The caller's own pause, of up to a second, comes on top. Giving the resend the late answer would end this, but that can call an ended hold open, so it was not built.

A router with this change must not make single attempts at older nodes under overload. They size their windows by the 500 ms that it names, and in the model that collapsed. The Java client names its true timeouts, and is not affected.
