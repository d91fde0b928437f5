# Storms and overload

[Flow control](flow-control.md) has since replaced the second queue for floods, the count of a socket's lag and the shrinking room.

## The problem

A stall or a cold start leaves a backlog, callers time out, and their retries can keep a node overloaded long after the cause is gone.
The first version had one FIFO queue into the decision thread and one into each range's log. It had no such trouble in tests, and
collapsed on the first full-scale `last-drop.json` on three nodes: under 5,000 decisions a second of 80,000, and 1.4 million undecided.

## What was wrong, in the order found

| Guess or finding | Evidence | Change | Result |
|---|---|---|---|
| The set-up's one huge charge inflated demand, so a plentiful budget stayed scarce | Reading the rule | Scarcity ends by what is claimed, not by demand | Real, but not the cause: it still collapsed |
| Turns had grown to 10 to 50 ms | 1,756 log writes in 19 s, each under a millisecond | A turn starts 512 calls, and beyond that only a range's own share. The rest wait in a `Backlog`, newest first once it stands. | A cold start at full rate recovered in 2 s |
| Every notice visits every parked request | A quarter of the thread in `serveParked`, and requests shed as late just as their proof came | 3,072 parked on a node, not 20,000 at each holder | Stable on three nodes: p99 26 to 70 ms after a first second of 208, nothing undecided |
| Return times were spaced by the rate of arrivals, retries included | 6.4 million `busy` answers in one run | Spaced by the peak rate that the range has served | 2.1 to 2.5 million; the Java client's further attempts fell from 3.1 to 0.9 |

The lesson of the first three is one: a commit takes several turns and a census many, so anything that makes a turn longer in
proportion to the backlog is a feedback loop.

Fairness is by workspace in two places. `Backlog` gives workspaces turns, settlements first. `ConcurrencyLimiter` refuses on the I/O thread, where it
costs the decision thread nothing, but only workspaces with at least an average share of what is waiting.

## Return times against plain jitter

`experiments/plain-jitter.patch` tells each refused caller to come back at a random time within 500 ms of the stall's end. Both ran
`variants/retry-storm-impatient.json` (cut to 26 s) alternately, twice, on 8 nodes and 22 cores of a busy 32-core EPYC VM.

| | Return times | Jitter |
|---|--:|--:|
| `busy` answers, millions | 2.1, 2.5 | 11.7, 11.5 |
| Further attempts for each refused request | 5.0, 4.6 | 11.5, 10.2 |
| Decisions a second | 81,600, 82,600 | 68,300, 77,700 |
| Median wait, s | 1.9, 1.3 | 3.5, 3.2 |
| Neighbours' p99, ms | 41, 50 | 140, 153 |

Return times waste a fifth as many refusals. Neither drains before arrivals stop, because callers that time out get no hint at all,
and the leader has little to spare. The queue of return times wraps after 5 s, which is a likely source of the later waves.

## Refusing cheaply, and the queue that nobody sees

Once the stalls of [worst-second.md](worst-second.md) were gone, the storm drained in 4.1 s instead of 9, and what was left could be told apart.
These are single runs of an 18-second cut on 8 nodes, or of a 24-second cut on 6 nodes of one core each.

| Finding | Evidence | Change | Result |
|---|---|---|---|
| An I/O thread read every socket dry before it answered anything | In a collapse, one node kept 4 GB alive and nothing was decided | 16 KB from a connection in a round | Memory bounded |
| Neighbours queued behind the flood on the way to the decision thread | Their worst second was 86 ms | A second queue for floods | 7 to 9 ms |
| A fixed limit of 131,000 waiting let in twice what could be decided in time | 30,000 to 98,000 timeouts a run | Room follows the caller's budget and the rate that the node has shown | 0 to 529 timeouts; callers with 20 ms drained in 2.8 s |
| Refusing meant decoding, checking and hashing first | The profile | Only the workspace's name is read | Not enough alone: one-core nodes still collapsed |
| Requests were stale when read, and were decided all the same | 21 million timeouts, and refusals falling to nothing | The time for which a socket has had more to read counts against the budget | Drained in 7.3 s at three quarters of the load; at the whole load it drains slowly, and does not collapse |

The last row is the collapse that was seen on four-core VMs. A request carries no send time, and clocks cannot be trusted to 20 ms, but a socket that
has not been empty for 200 ms bounds its age. The bound is loose: a caller that keeps a socket full for longer than its own budget is refused
once, though its requests were young. That costs it a retry, and empties the socket.

We first recognised lasting overload by a decision thread that never rested. It never fired, because a range limited by its log leaves the thread 79%
busy. Refusals that last 400 ms are the signal now, and the queue then shrinks, since a standing one only adds cache misses.

## What limits the drain

Callers on one beat give a node 200 ms in every 500 to answer in. One thread decides 45,000 to 55,000 of the backlog in that window, and about
30,000 in the first beats on a leader that has just taken over, so 265,000 take seven beats, and the aim is six. Deciding on after the callers'
timeout would turn the next beat into cheap replays, but would charge for callers who may have left, so it was not built.
