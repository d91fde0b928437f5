# First come, first served, and one rule for a timeout

[Credits for callers](credits-for-callers.md) have since replaced the rooms and windows described here.

## The problem

On separate machines a hiccup of 100 ms at the hot leader (135,000 calls a second from 200 callers, with a timeout of 100 ms) became a second whose p99 was
500 to 1,900 ms. With 45,000 waiting for a node that decided 20,000 a second, the oldest waited 7 s, not 2.

The model of [resend order](resend-order.md) gave 195 ms for that hiccup, so it lacked something: a commit's 12 ms, the pace in both directions, and a price for
a call that is refused after decoding. `OverloadTest` has those, with 200 real routers and the real limiter, windows and backlog, in virtual time. It gave 874 ms.

## The causes

1. **Both queues turned newest first** once they stood, so some calls lost again and again while their callers' pauses doubled.
2. **The oldest attempt in a queue could not be answered in time.** The client kept back a quarter of the timeout and the node a sixth and 8 ms, which is less than the way takes. Newest first hid that.
3. **Waiting in the client shrank the windows.** A node sees only what is left of a timeout. It sized room and windows by that, just when the backlog needed them.
4. **The windows' floor equalled the room,** so the backlog stood in the node. Each refusal freed a place in a window, and a storm passed through as fast as it was refused.
5. **The rate never followed a node down.** It was a peak with a memory of 10 s, and at least 40,000 a second.

## What was built

- `Patience` is the one rule for both queues, which now always serve the oldest. It replaces three rations in the client and the range, and the limiter's own.
- `CallerWindow` remembers a connection's whole timeout. Once the node is crowded it cuts the window at once, and afterwards doubles it every second. The feedback on fullness is gone.
- `Room` lowers its rate while the node both turns calls away and serves slowly. Either sign alone is also given by a stalled range or a slow disk, and smaller windows would help neither.
- A request beyond its window may join only a queue of a quarter of its timeout. Oldest first needs this, since such a caller keeps any queue full.

## In the model

These are **modelled, not measured on machines**. The worst second's p99 in ms; in brackets, thousands of `busy` answers from the node. Rates are thousands a second, and the load is 135 unless said.

| Case | Before | After | Least possible, about |
|---|--:|--:|--:|
| Stall of 100 ms, capacity 160 | 874 (46) | 288 (16) | 145 |
| ...the whole process frozen | 797 (41) | 250 (11) | 145 |
| ...capacity 200 | 287 (18) | 219 (7) | 140 |
| Stall of 300 ms, capacity 200 | 1,042 (60) | 492 (37) | 350 |
| ...callers with a timeout of 2 s | 955 (36) | 362 (0) | 350 |
| Stall of 1 s | 3,591 (186) | 2,571 (175) | 1,100 |
| Half the capacity for 1 s | 1,975 (107) | 659 (22) | 400 |
| Capacity falls from 60 to 20, with a load of 31 for 4 s | 17,061 (416) | 4,515 (33) | 2,800 |
| A move of 3 s and callers on one beat, load 100: drained after, at capacity 250 | 5.7 s (1,635) | 4.2 s (68) | 3.5 s |
| ...at 180 | 9.6 s (2,817) | 6.6 s (137) | 5 s |

The last column is arithmetic, and allows for commits going first. The price is the median: in the first row it rose from 46 to 74 ms.
With commits of 25 or 40 ms in place of 12, a stall of 100 ms at capacity 200 costs more than it did: 240 and 342 ms against 215 and 263, on a build near the final one. Longer stalls cost less there too.

Each step, added to the one before:

| | Stall of 100 ms | Capacity falls | Storm at 180 |
|---|--:|--:|--:|
| Before | 874 | 17,061 | 9.6 s |
| Oldest first, half the timeout in the client, return times at the whole rate | 333 | 19,902 | 6.5 s |
| Half in the node too, the whole timeout remembered, windows below the room | 281 | 13,309 | 10.1 s |
| The rate follows the node down; windows are cut at once and regrow slowly | 283 | 4,073 | 8.6 s |
| Keeping back a fixed time instead of a half, and the simpler windows that were kept | 288 | 4,515 | 6.6 s |

Oldest first alone made the slow node worse, probably because it then decided calls whose callers had just left.

## On real processes

Only on a shared VM with twice as many busy threads as cores, and three nodes confined to one core. Every audit was clean. Stalls could not be told from the noise, and the storm was not run.

| `flood.json`: goodput in the flood, of the peak; thousands a second | Before | After |
|---|--:|--:|
| In turn, before refusals at the edge could lower the rate | 19% of 30; offered 152 | 77% of 43; offered 111 |
| In turn | 7% of 16; offered 84 | 78% of 33; offered 112 |
| Side by side | 46% of 77; offered 315 | 81% of 86; offered 156 |
| Side by side, the same flood, 16 callers | 1% of 32; offered 300 | 27% of 63; offered 300 |

The new build did better in each pair, but only the last offered it nearly five times its peak, and there it missed 60% and decided almost nothing in time for 4 s.
That was not traced. A node still cannot see how long a request has lain in its socket. The first two pairs' older build also lacked some unrelated changes.

## What lost

- **Half of the time left, in every queue.** It is the simplest rule, but a storm's callers then use only 150 ms of each 200.
- **Windows that also cover the least measured commit time.** With commits of 40 ms a stall of 300 cost 920 ms instead of 635, because more answers came too late.
- **Return times twenty times closer,** since clients order returning calls anyway. No difference.
- **Sending a call after its caller's timeout,** and keeping the answer for its resend. That would use the idle 300 ms of each beat, and is the only way that we see to drain the storm in 2 s.
  It was not built: it charges callers who may have left, and who are now told that nothing was charged.

## Why calls still wait in three places

`Backlog` is the only queue for capacity in a node. The other two were to be folded into it, and were not, on reading alone:

- `TimeGate` delays each call by its own round trip to the followers. Over a slow link a call must outlast its deadline there, or nothing is ever decided, and a resend with a record must pass it.
  In the backlog both would be exceptions to its rule. Its look-up cannot be reused for a new key, which may be decided during the wait.
- `EarlyAttempts` holds calls for a range that has no leader here yet, and gives up with a redirect. Giving up sooner, by `Patience`, would only send them to replicas that point back.
