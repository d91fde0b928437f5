# Storms and overload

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

Fairness is by workspace in two places. `Backlog` gives workspaces turns, settlements first. `Crowd` refuses on the I/O thread, where it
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

## Still wrong

- With refusing and deciding on the same four cores, goodput under about three times capacity fell as low as a third of its peak.
  Decoding and hashing a request only to refuse it is too dear. Pausing reads would be cheaper, but moves the queue into sockets, where
  a request's age cannot be seen; on four-core VMs a storm collapsed in just that way.
- No run has had the nodes' CPU capped at a measured 1.5 times the offered load.
