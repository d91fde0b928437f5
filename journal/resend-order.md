# Resends go first, the oldest first

[First come, first served](first-come.md) has since replaced the order, the waits and the windows described here.

## The problem

On separate machines the worst second of `hot-split.json` was 700 to 2,500 ms, while the median stayed near 20 and nobody had seen a stall that
long. Something multiplied short stalls. The suspects were in the client: late connections, small first windows, route refreshes, and pauses after `moving`.

A trace of the router through a split (8 nodes with TLS on one shared machine, a quarter of the load, one run) cleared most of them:

| Suspect | Seen from the split to the end of the moves, in about 300,000 calls |
|---|---|
| Redirects | 1,294 calls, none with more than one hop. Those of the split's second were 19 ms old when redirected, and 50 when decided |
| `moving` that reached the caller | 21 |
| Calls that waited for a handshake | 26, on connections at most 28 ms old |
| Small windows | A connection starts with 256, and the nodes' orders averaged 1,000 or more in every second |
| Taking in announced routes | 13,000 announcements, at 0.2 ms each in the split's second and under 0.05 after it |
| `busy` | 5,800 in one second, after a node stalled. That second's p99 was 516 ms, though no hint exceeded 113 |

So the long waits belonged to calls that were refused several times in a row.

## The cause

What exceeds a node's window waits in the client, and the queue served the newest attempt first once it stood. That keeps answers
in time, but a resend was just another new attempt. With a backlog, each attempt has the same small chance, so one call in a hundred loses ten
times, and its caller has doubled its pause each time.

`experiments/generator/Backlog.java` shows it in virtual time. It has 200 real routers and the node's real limiter, the workload's timeouts, backoff and hedges,
118,000 calls a second, a round trip of 8 ms, and a node that serves at a fixed rate. **It is a model: these orders have not been compared on machines.**
No order can do better than the stall's own length.

| The worst second's p99, ms. The node serves 150,000 a second unless said | Stall of 100 ms | 300 ms | 1 s | 115,000 a second, until a split after 4 s | 90,000 throughout |
|---|--:|--:|--:|--:|--:|
| Newest first | 325 | 1,221 | 5,135 | 2,482 | 14,503 |
| ...and nothing waits for over a quarter of its time | 280 | 1,390 | 5,050 | 2,880 | 14,310 |
| Resends first, the oldest first | 195 | 1,030 | 4,361 | 741 | 5,316 |
| ...only those up to 2 s old | 182 | 963 | 5,203 | | 12,526 |
| **...they wait for 3/8 of their time, and age counts up to 5 s** | 195 | 797 | 2,924 | 760 | 6,393 |
| ...for a quarter | 190 | 702 | 2,940 | 799 | 6,607 |
| Every call by age, for a quarter | 188 | 709 | 2,300 | 931 | 6,687 |

A leader that is 3% short of the load gives the figure that the machines gave, and the order alone cuts it to a third.

## Why this one

- A resend has a whole new timeout, so it can go first and still be answered in time. Plain first-come order cannot offer that.
- The client knows a call's age from `first_sent_at`, so it also works for callers that resend by themselves, and for a node that forwards.
- A resend waits only half as long as a new call, because it is sent however little time it has left, and the node gives an impatient attempt less room.
- Age stops counting at 5 s. In a lasting overload the queue would otherwise serve only calls that are about to pass their deadline. This is reasoned: no modelled run lasted that long.
- The last two rows are no clear gain, and they turn away calls that a short hiccup would have let through.

**The price is the median.** The backlog is shared instead of falling on a few: in the fourth column the worst second's median rose from 165 to 324 ms, and in the last from 3,573 to 4,652.
Other workspaces are not affected, since each has its own place in the queue.

## Also changed

An attempt that waited for a full window noticed its range's new leader only when its turn came. It now leaves as soon as the route is known. The model
showed no difference; it is kept because a node that has handed over and then stalls would hold those attempts until they expired.

## Windows in a stall

In a stall of 300 ms the node refused 44,000 calls, and its hints scattered them over a second. Windows should have kept them in the clients.

| The worst second's p99 in the model, ms | Stall of 100 ms | 300 ms | 1 s | 3 s, at 250,000 a second |
|---|--:|--:|--:|--:|
| Before | 195 | 809 | 2,980 | 6,619 |
| Every window held at 48, which is the equal share | 198 | 485 | 2,009 | 7,007 |
| ...at 24 | 169 | 495 | 1,982 | 3,994 |
| **The equal share counts the connections that were lately active** | 195 | 485 | 2,113 | 6,813 |
| ...and no window grows past its connection's rate times half its timeout | 197 | 500 | 2,198 | 6,792 |
| ...and the equal share is halved | 202 | 561 | 2,097 | 7,399 |

The first guess was that windows grow too large while all is calm. The real fault was smaller: callers with full windows send nothing, so in a stall few connections
looked active, and an equal share became large just when it had to be small. A fixed 24 is best here, but it is less than a pace of 16 ms keeps in transit.

Both changes, against neither, in two more modelled cases:

| | Before | After |
|---|--:|--:|
| The load doubled for 3 s on a node of 200,000 a second: the worst p99; until no call waits over 250 ms | 3,728 ms; 2.6 s | 1,421 ms; 2.1 s |
| `retry-storm.json`'s callers, on a node of 250,000 and of 180,000: drained after the move | 5.1 and 7.6 s | 5.0 and 7.0 s |

## What is left

- In the storm, each beat's resends pass through the windows as fast as the node refuses them, so a beat drains little more than one room. They cannot wait longer than their 200 ms either, so at these capacities 3 s is out of reach.
- A range's own backlog still serves the newest first.
