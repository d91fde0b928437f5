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
- **The node starts the earliest deadline first,** so charges, which can wait, make way for reserves. That starved patient callers, so the head start is now [at most 75 ms](checks-of-0.8-tail.md#patient-calls-starved).
  A call with under 30 ms left gets no head start. The figures below were taken before these bounds. At full size the case of slow commits has 645 ms with them, and had 587.
- **Age counts for a minute,** where it counted for five seconds.
- **A router stops waiting for a replaced leader.** What that owes ends `unknown` as soon as another node names the successor.

Not every caller gets all of this.

| A program that times out and tries again | Credits and the successor | The measured round trip | Keeps its place | Stays queued, and its answer is kept |
|---|---|---|---|---|
| `bench`, by `Router.attempt` | Yes | Yes | Yes | Yes |
| The Java client's `send`, with its own `firstSentAt` | Yes | Yes | Yes | Yes |
| The Java client's `charge` and `reserve` | Yes | With a timeout under 400 ms | Within one call | No |
| HTTP, so Python and TypeScript | Yes | No | With `first_sent_at` | It stays queued for the node's 2 s, and a resend joins it. No answer is kept |

`charge` must not outlive its timeout, since the client follows `unknown` with a finish-only resend, which would void a key that `busy` leaves usable. With the clients' usual timeout of 10 s, a call simply waits, and hears a late answer.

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

The table above is for single attempts. These are the other ways, with the same timeout of 100 ms:

| Worst second's p99, ms | Frozen for 200 ms: before | After | Commits of 40 ms at 120: before | After |
|---|--:|--:|--:|--:|
| Java's `send` | Not run | 373 | Not run | 565 |
| Java's `charge` | 709 | 579 | Collapse | 2,549 |
| HTTP, hanging up | Collapse | 409 | Collapse | 1,853 |
| Java's `charge` with the former rule in the client, as in 0.7.0's | 709 | 2,244 to a collapse | Collapse | Collapse |

**The last row is a regression.** Such a client sends each call's last attempts with 20 ms or less, and the node now decides them too late, where it refused them.
Refusing short timeouts at the edge again did not help, and nor did cutting the credit when calls are dropped. A 0.7.0 Java client with a timeout near 100 ms should be upgraded soon after the nodes.

## On real servers

One run each of `brief-slice.json` on 24 servers, within half an hour. Other changes differ between the builds too, and no two runs had the same thefts.

| Build | The hot workspace's worst second, ms | Thousands of `busy` |
|---|--:|--:|
| The former flow control, in three builds | 6,947; 4,489; 1,794 | 9,441; 5,971; 1,048 |
| Credits that took a slow log for service time | 6,128 | 70 |
| A slow log counts as a queue | 2,310 | 12 |
| Shares measured over more calls, with a surge of 1.6 times and three robbed generators | 1,286, and 549 at the steady generators | 11 |
| That, with crews and leaders that step aside | 492; 1,319 | 0.7; 7 |

A later pair on other machines went the other way: 0.7.0 had 1,028 ms, and 175 at the steady generators, where that day's main had 6,193 and 2,195. In the second a generator lagged five times as much,
and a server that had just taken slices answered in 180 to 220 ms for two seconds. We did not separate this change from the others in it. Windows are smaller than they were on a calm node, so a robbed caller may be held back by its own; that was not traced.

## On one machine

`retry-storm.json`, cut to 23 s, ran in turn with 0.7.0 on an empty machine of 32 cores. Every audit was clean.

| | 0.7.0 | With credits |
|---|--:|--:|
| The file's callers: drained after the stall, s | 3.1; 2.7; 3.2 | 2.7; 2.6; 2.7 |
| ...the worst second's p99, s | 3.8; 4.0; 4.4 | 4.3; 4.0; 4.7 |
| ...thousands of `busy` | 1,451; 374; 523 | 61; 62; 72 |
| ...thousands of timeouts | 173; 124; 195 | 510; 340; 414 |
| The Java client's resends: drained after, s | 2.0; 1.7; 2.2 | No figure; 1.8; 2.1 |
| ...the neighbours' worst second, ms | 55; 57; 104 | 157; 22; 30 |

**Both goals, of 2 s and 1.5 s, were missed.** Many refusals have become timeouts. The new leader takes half a second or more to reach its rate, and the file's reserves can be decided only in two fifths of each beat.
In the run with no figure, the p99 was seconds before the stall began, while the machine's host kept it waiting for its cores. We could not tell whether the credit made that worse.

`restart-all.json` at 0.6 of its size and `twice-the-peak.json` ran once each on ten cores of a very crowded machine, with generators that lagged by 0.5 to 2.8 s, so they settle nothing.
After the restart the backlog went at up to 114,000 a second against 73,000, but the nodes came back 2 s later, and 44,000 calls were undecided against 27,000. The flood's goodput was 66% of its peak, against a goal of 90%.

## Wrong guesses, and what lost

- **That every call could simply wait in the node.** An open hold's state must be current, so its late answer cannot be given to a resend, and neither can a commit's. With 500 ms at the node for all calls, they went round for ever.
- **That the log's time is service time.** On real servers it rose from 20 to 400 ms with the calls in flight, since the followers fell behind. The credit rose with it, and no reserve was heard for 6 s.
- **That shares could be taken over 4,096 calls.** Each caller sends its window at once, so whoever had just sent looked busy, and the windows grew to several times the credit.
- **That the router could resend to a successor by itself.** The call's only answer was then a replay, and no attempt was known to be in doubt. `bench`'s audit found that, and the simulation's did not, since it sees the attempts at the nodes.
- **A limit in the client that aims at a round trip** (`experiments/overload/round-trip-limit.patch`). When the delay does not come from the load, it shrinks for nothing: commits of 40 ms cost 2,487 ms in place of 78.
- **Holding back reserves while answers are late** (`hold-back-wasted.patch`). Charges then kept the answers late, and the reserves starved: 1,039 ms in place of 523.
- **That the shipped client needed none of this.** A model that checked the change ran it with short timeouts, and it collapsed where it had recovered. It also found that the earliest deadline could starve patient calls.
- **A head start for reserves in the client's order.** No gain.

## What stands in the way

While a round trip takes longer than the timeout, a caller that drops late answers hears no reserve at all, however the calls are ordered. That set the tail in each real run above: the median was 100 to 600 ms while the p99 was seconds.
The caller's own pause, of up to a second, comes on top. Giving the resend the late answer would end this, but that can call an ended hold open. [A poll of the replicas](polls-of-replicas.md) has since made it safe.

A router with this change must not make single attempts at older nodes under overload. They size their windows by the 500 ms that it names, and in the model that collapsed. The same holds for the Java client's `send` with a `firstSentAt` and a short timeout.
