# Who makes the sync

## The problem

The sync and its hand-offs cost a fleet 12.6 µs a decision, against a floor of 7.4 ([the roofline](roofline.md)). For each sync the decision thread woke the log's
thread, slept, and was woken again. On these virtual machines a wake-up costs the waker 15 to 21 µs and the sleeper 20 to 35.

## The rivals

All four ran side by side on a quiet 32-core VM with one disk: four nodes each, with TLS, on six cores. The load was `variants/node-of-fleet.json` at 24,000 requests a second from 200 callers, with
`--turn-micros 1000`. The host was busier in the first run. `experiments/direct-log-rivals.patch` has them.

| Who writes, and how | µs a decision on all nodes | Median wait, ms |
|---|--:|--:|
| The worker, with `fdatasync` | 145; 128 | 7.9; 4.6 |
| The worker, with `O_DIRECT` and `O_DSYNC` | 148; 131 | 7.7; 4.7 |
| **The decision thread,** with `O_DIRECT` and `O_DSYNC` | 133; 119 | 8.4; 4.4 |
| The decision thread, by Linux's `io_submit`, which containers allow | 137; no valid second run | No valid figure |

The last row's generator shared a core with the disk's interrupts, which we noticed too late. An earlier prototype with io_uring had saved 5%.

Bypassing the page cache gained nothing. The gain is in the hand-offs alone, so the product keeps its plain write and `fdatasync`. It needs no alignment, native library or particular system,
and the same job runs on either thread.

Asynchronous writes looked like the way to keep a stalled disk from stopping heartbeats. But submitting one may itself block, on a frozen file system or when the file's time must go through the journal,
and so may the write to the control file. That is from how the kernel works, and was not tried. So every way but the worker needs a guard.

## The guard

`StandIn` is a second thread that looks every 10 ms while syncs are being made. If it finds the same one under way twice, it takes the turns, with the peers' sockets, and uses the worker. When the sync
returns it hands back. So a stalled disk stops the node for 10 to 20 ms, and from then on looks as it always did. Netty does not let a loop change its thread, so `LoopOwner` sets a private field. A test fails if a later Netty moves it.

On three real nodes forced to sync directly, one disk was made to take 3 s, and no second's p99 passed 13 ms. Then it took 14 ms for six seconds, which made over 100 takeovers. The audit was clean.

## When it pays

The same set-up, with three clusters side by side, one run for each load. Each cell has CPU in µs a decision, then the median and p99 wait in ms.

| Load | Always the worker | Always the decision thread | By the turn's length |
|---|--:|--:|--:|
| A beat of 1 ms, on a busy host | 149; 8.0, 19 | 131; 8.7, 21 | 146; 7.9, 17 |
| A beat of 250 µs | 193; 3.7, 11 | 140; 3.9, 11 | 167; 3.8, 10 |
| The whole workload at 1 ms, two clusters | 89; 4.5, 9.5 | | 86; 4.4, 15 |
| One caller at 200 a second, no beat: the waits | 1.6, 5.4 | 1.9, 7.3 | 1.9, 6.5 |

Part of the gain on a short beat is that the sync lengthens the turn, so there are fewer.

We had guessed that a lone caller would gain most, and it lost a fifth. With the worker, a follower witnesses the leader's time at once, all three replicas sync together, and the quickest two commit. Without it the leader
syncs after the followers, and sees no acknowledgement meanwhile. On a beat those steps wait for the next turn anyway.

So `DirectLog` leaves the worker only while all of this holds:

| Rule | Why |
|---|---|
| The node is on a beat | The lone caller |
| A turn's work and a sync come to under 0.75 ms, and stay under 0.9 | A full thread or a network disk needs the overlap more than the wake-ups |
| No sync has taken over 5 ms in the last second | A quorum hides one node's slow sync only if that node goes on |

The bounds were chosen to lie between a fleet's node and the hot leader. No measurement shows a knee there. The third row's p99 may be the price of the first slow sync of each run of them; one run cannot tell.
