# Batching over HTTP

Async Python made 1,000 decisions a second and Node.js 2,400, each call being a request of its own. A stalled workspace
also took all eight of async Python's connections. Unless a figure says otherwise, it comes from a 32-core machine
that was busy with other work, so only large differences mean anything.

## When a batch leaves

In HTTP/1.1 a batch keeps its connection until its slowest call ends, even if the other answers are streamed.

| Option | Why not |
|---|---|
| A fixed pool, sending whenever a connection is free | Mixed batches let one stalled workspace occupy every connection. |
| A fixed linger | A lone caller pays it. |
| One request that streams both ways | `fetch` and most proxies cannot do it. |
| HTTP/2 | Node's `fetch` does not use it by default, and Python's is slow. |

These were rejected by argument, not built. A batch now leaves when the last one is answered, or after a gap that grows
with the number unanswered. So a slow node gets fewer requests. A workspace's share counts batches, not calls, because
connections are what it could exhaust. Through a 6 s stall, a neighbour in the same client waited at most 98 ms, against 81 ms in a client of its own.

Sharing a request had traps:

- A call that joins a request already sent could get a `no_limit` from before its own limit was put. It takes only
  final or undecided answers, and otherwise goes again. Reads never join.
- One call can make the whole body unreadable, for example with half a surrogate pair in a meter's name. After such an
  `invalid`, each call goes alone.
- The clients gave up after 2 s, just before the node's own answer, and so lost the connection and gained a doubt. They now wait 2.25 s.
- Cloudflare Workers cancel a request's I/O when it ends. In `workerd`, 142 of 300 requests hung with a shared batcher, and none with one for each call.

## The transports

One caller alone, with only the HTTP library, in the second of two passes:

| | CPU a request, µs | p50, ms |
|---|--:|--:|
| Python: a bare socket | 70 | 0.81 |
| httpx, blocking | 371 | 0.98 |
| httpx, async | 692 | 1.26 |
| aiohttp | 244 | 0.84 |
| asyncio with h11 | 218 | 0.84 |
| Node.js: `fetch` | 588 | 1.04 |
| `node:http` | 251 | 0.85 |

Async httpx alone would break a goal of 1 ms. h11 matches aiohttp and already comes with httpx. The blocking client and
TypeScript keep httpx and `fetch`, which users configure for proxies and certificates, at a cost of about 0.2 ms in that table.

`clients/bench/run 3`, at `06373d4` and `6b0f0e9` alternately, on an idle 32-core machine:

| | Before | After |
|---|--:|--:|
| Node.js, decisions a second | 1,529; 1,363; 1,674 | 45,576; 47,435; 60,183 |
| Async Python | 696; 536; 617 | 23,425; 22,306; 23,318 |
| Blocking Python | 510; 578; 638 | 4,140; 4,294; 3,676 |
| Node.js alone, p50 in ms | 3.2; 2.5; 3.1 | 2.9; 3.4; 2.4 |
| Async Python alone | 2.5; 2.9; 2.6 | 1.9; 1.5; 2.2 |
| Blocking Python alone | 2.0; 1.7; 1.6 | 2.2; 2.0; 2.4 |

**The goal of 1 ms alone was missed.** With the nodes warmed by single calls first, a bare socket already took 0.9 to 1.1 ms on
that machine. Node.js then took 1.7 to 2.5 ms, async Python 1.5 to 1.9, and blocking Python 1.5 to 2.0 (1.5 to 2.1 before). So the
clients add 0.5 ms or more. The next things to try are `node:http`, and h11 in the blocking client.

## The node

JSON was the expected cost, but Jackson's tree took 8% of the I/O thread, and `OffsetDateTime.parse` of `first_sent_at` 27%.
That one form now has its own parser, tested against the JDK's. With `hot-split`'s small batches the profile is flat.

**The beat.** Under load, whole answers leave together every 4 ms. On three nodes at a quarter of `hot-split`, the I/O threads'
kernel time fell from 0.58 to 0.32 cores, and p50 rose from 15 to 24 ms. A cruder beat for every response gave 0.56 to 0.22, and 9 to 40 ms.
Each is one pair of runs under changing load, so the gain is not established. The beat is kept because packets were the limit on separate
machines. `experiments/http-without-beat.patch` turns it off. [The node's own beat](waiting.md) has since replaced it.

**Callers that obey nothing.** `clients/bench/flood.mjs` from three processes, against one node with one I/O thread; one run each:

| Allowed a second, and a neighbour's p50 | 9 connections | 210 | 900 |
|---|--:|--:|--:|
| `715e1e5`: refuse at once | 208,000; 58 ms | 50,000; 5.6 s | 23,000; 7.7 s |
| Keep each refusal back for 1 s | 159,000; 80 ms | 74,000; 442 ms | 33,000; 978 ms |
| ...and wait for room meanwhile, and refuse a body by its headers | 182,000; 80 ms | 105,000; 305 ms | 109,000; 269 ms |

Delay alone made waves, with idle room between them. A call that is parsed and then refused still costs a good part of a
decision, which is the likely reason that goodput stops near 60%.

## Native TLS

`hot-split` with `--nodes 12 --tls --protocol http_batch --duration 33 --rehearse 8`, one I/O thread a node and a history of 100,000,
alternately on one idle 32-core machine. This was before the beat. Every audit was clean.

| | The JDK's | BoringSSL, through netty-tcnative |
|---|--:|--:|
| CPU a decision, µs | 153; 178; 183 | 170; 178; 183 |
| The hot workspace's worst second, ms | 61,050 undecided; 243; 379 | 557; 152; 245 |
| Its first second, when callers connect, ms | 991; 1,688; 510 | 261; 163; 136 |

The CPU is the same, and BoringSSL is quicker when many connect. In the run that failed, the generator itself lagged by 253 ms, and
the cause was not traced. The JDK's stays on the HTTP port ([the other ports](frames.md) have BoringSSL), because Netty's native engine closes both directions on a TLS 1.3 `close_notify`:
a caller that closes its sending side loses the answer to a charge that ran. Holding that alert back, recognised by its
length, failed its test. The library also needs a temporary folder that allows execution. The rival is `experiments/native-tls.patch`.
The HTTP port [has BoringSSL now](http-at-scale.md#what-was-built).
