# The cost of a call over HTTP

## The problem

`bench` had measured 53,000 single calls a second at 250 µs of CPU each, 25 times a plain charge, and a batched call at twice a plain one. The goals were 250,000 at 50 µs with a p99 of 10 ms, and 1.5 times.

[`measure.py`](../experiments/http-cost/measure.py) runs closed loops from a small C program, on 1,000 workspaces and without TLS. It checks that every call is allowed and is no replay, and runs no audit.
Unless stated, three nodes and that program shared an otherwise idle 32-core EPYC VM. A timed stretch lasted 2 or 3 s, after 12 s of warm-up.

## Most of the gap was the measurement

The 250 µs were taken with 256 calls in flight. A call waits about 2.5 ms for its syncs, so 256 cannot make much over 100,000 a second, and each turn, sync and wake-up is then shared by few.
With more in flight, 0.7.0 already passed 250,000. Cells give three runs in turn.

| | 0.7.0: thousands a second | µs | p99, ms | Now: thousands a second | µs | p99, ms |
|---|--:|--:|--:|--:|--:|--:|
| 256 charges in flight | 80; 93; 86 | 150; 137; 144 | 6.9; 7.0; 7.4 | 92; 94; 92 | 124; 126; 133 | 6.4; 6.1; 6.4 |
| 1,024 | 192; 238; 233 | 90; 74; 77 | 14; 16; 13 | 255; 236; 221 | 66; 72; 74 | 11; 11; 13 |
| 2,048 | 233; 324; 309 | 75; 57; 60 | 22; 20; 19 | 327; 293; 304 | 55; 62; 60 | 14; 20; 19 |
| The gate, 2,048 | 236; 300; 268 | 77; 63; 71 | 22; 25; 26 | 275; 281; 272 | 67; 65; 68 | 19; 18; 19 |
| 128 batches of 200, the first 3 s | 1,146; 1,426; 1,296 | 15.8; 13.3; 15.0 | 51; 43; 50 | 1,500; 1,331; 1,379 | 12.2; 13.9; 13.7 | 43; 51; 47 |
| ...the next 3 s, as lanes open | 1,125; 1,525; 1,365 | 15.7; 12.3; 13.1 | 60; 35; 44 | 1,293; 1,327; 1,305 | 16.3; 15.8; 15.3 | 75; 43; 55 |

**The goals are missed.** The gain at 256 is about an eighth of the CPU, and the others lie within 0.7.0's own range. The host was busy in 0.7.0's first run.
The new build has [packed lanes](packed-lanes.md) and the changes below together, and they were not timed apart. A plain charge takes 8.2 µs at its peak, so a batched call still costs about 1.7 times that.

## The floor

Bare Netty, with its HTTP codec and a fixed answer, took 19 µs a call at 256 in flight and 21 at 1,024, at about 460,000 a second. Deciding and forwarding a batched call takes about 13. So this design's floor is about 35 µs.

| Share of the I/O threads, on ten cores of a Xeon | Single calls | Batches |
|---|--:|--:|
| The caller's read and write, in the kernel | 27% | 2% |
| Netty's decoder and encoder, and judging the head | 15% | Under 1% |
| Reading JSON and building the request | 8% | 30% |
| Writing JSON | 7% | 11% |
| The rest: forwarding, admission, the bridge, filter probes and wake-ups | 43% | 56% |

No method of ours took over 2% of single calls. The I/O threads took about 90 µs a call at 256 in flight, 50 at 1,024 and 42 at 2,048. That fits 30 µs a call and over 200 for each time that a thread wakes,
since each has its own links to the other nodes and finds its caches cold. The decision threads took 41, 17 and 10.

## What changed

| Change | Its share of a batch's I/O time before |
|---|--:|
| A body is read into arrays (`JsonObject`) in place of Jackson's tree, and known fields are a set | About 7%, beside the parser's 10% |
| The text of recent instants is kept, and four field names are encoded once | About 8% |
| An ASCII body skips the check of UTF-8, and a body of one piece is not copied again | About 2% |
| A URL with a query finds a plain path by its hash, and numbers in headers need no regular expression | Not in that load |

## What lost

Each figure is one stretch, and stretches differ by a tenth. The first four rows shared one cluster.

| Thousands a second, and µs | 256 in flight | 1,024 | 2,048 |
|---|--:|--:|--:|
| **The beat as it is** | 86, 169 | 231, 76 | 300, 59 |
| A fixed beat of 0.5 ms | 89, 126 | 218, 69 | 279, 59 |
| ...of 1 ms | 62, 154 | 207, 68 | 290, 54 |
| A beat of 3 µs for each call under way (`experiments/beat-by-calls-in-flight.patch`) | 115, 138 | 219, 75 | 294, 56 |
| Eight I/O threads in place of five, with one lane | 88, 149 | 187, 82 | 213, 73 |

On ten crowded cores a beat of 1.5 ms had seemed to give 128,000 at 52 µs against 73,000 at 90. The quiet machine did not confirm that.

## On the direct socket

The HTTP port has since [left Netty's write path](http-at-scale.md). Three runs in turn with the build before fell on a host that kept the VM waiting, so they show no gain: at 1,024 in flight, 174, 196 and 238 thousand calls a second against 103, 95 and 193.
Only the last of the new build's had a quiet host. It took 79 µs a call, with a p99 of 9.9 ms, and the gate 74 µs at 236,000 a second. A batched call took 17 µs. **All three goals are still missed.**
The kernel and sleeps are now about 45% of a single call's time on an I/O thread, and nothing else has over 10%.

## What stands in the way

More I/O threads cost more for the same calls, as more lanes did. The next step is to keep a light load on few of them, which means moving connections between threads, or one link to each node for all threads.
For batches, two thirds of the calls are decoded, hashed and admitted on two nodes, which only a client that knows the routes can avoid.

A charge with a limit for each subject was profiled and not changed. Finding, judging and storing its row took about a quarter of the decision thread, spread over many methods.
