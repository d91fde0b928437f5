# Frames: what a packet costs an I/O thread

[A later entry](waiting.md) replaces the poll beat and the hold on answers.

## The problem

At `dd9c820`, `hot-split.json` on 12 servers of 4 cores had a worst second of 0.7 to 2.5 s, and 8.4 s on slow hosts. The hot leader's I/O thread was
full once its wait for a core was counted. Five queueing and routing policies had failed to hide that:

| Trial on `dd9c820`, one run each | Worst second, ms |
|---|--:|
| None | 2,130; 729; 2,523 |
| A pace of 4 ms at most | 5,964 |
| Timed-out attempts keep their place for 1 s | 10,551; 10,945 |
| One copy at a time, at a quarter of the rate | 2,605; 799; 516 |
| Each caller talks to one node, which forwards | 227, with a fifth more CPU and a median of 29 ms against 20 |
| The I/O thread on a beat of 2 ms | 5,505; 189 |
| A bare prototype: one range, no TLS, no split | 19 to 21 |

So the thread had to do less. A profile with the kernel's frames showed where its time went, in percent, at `19f2f6a`:

| | Unsplit | After the spread |
|---|--:|--:|
| `send`, which on loopback also delivers the packet and wakes its reader | 24 | 26 |
| `recv`, waiting and the rest of the kernel | 12 | 16 |
| Netty: pipeline, buffers, promises, timers | 27 | 28 |
| TLS | 12 | 14 |
| The calls: decoding, hashing, probing, encoding | 25 | 16 |

## The limit

A frame each way needs one `recv`, one `send` and two TLS records. That is about 55% of the table, and no code of ours is in it. Its arithmetic is
trivial: 1 KB of AES-GCM is under a microsecond. The time is cache misses, since a thread comes back to each of 264 connections only after
all the others, and to the kernel's and BoringSSL's state for it. So there are only three levers: fewer objects between the socket and the
call, fewer wake-ups, and fewer frames. After the spread a caller sends 78 calls a second to a node, so fewer frames always costs waiting.

## What was built

- **`DirectSocket`** is a channel's only handler. It reads into its thread's buffer, drives the `SSLEngine` itself, and on epoll sends straight to the
  descriptor. Only what the kernel does not take goes through Netty's queue, where `CallerMemory` counts it. Netty still accepts, connects,
  polls and closes. Clients, callers' connections and peers all use it. HTTP does not, since it needs Netty's codec.
- **`PollBeat`.** A thread with over 6,000 events a second sleeps outside epoll between polls 0.5 ms apart, so no packet or answer wakes it.
- **The pace is worked out, not searched for.** `n` connections at a pace of `p` cannot send more than `n / p` frames. A sudden load gets that pace
  at once, and feedback never goes above it. It falls with a half-life of 2.8 s, so that it is still there after a stall. A connection
  with less than one call in a pace is not paced.
- **One answer for a frame.** A paced connection's answers wait up to half a pace for the rest of their frame. Before, one call that needed
  the disk made a second frame: by the segment counts of a hot leader, about 1.5 were written for each one read.

We considered letting Netty's `SslHandler` shake hands and taking the engine over afterwards. Its pending writes and delegated tasks make the
moment of the takeover a race, and the handshake is the same loop as the records, so `TlsSession` has both.

## Each change by itself

`hot-split.json` cut to 30 s with the split at 14 s, on 8 nodes with TLS and `-XX:ActiveProcessorCount=4`, in turn on an otherwise idle 32-core AMD EPYC VM.
The runs were stopped before their audits. CPU is in percent of a core, and waits are the median second's. The machine's speed varies by a tenth between runs.

| Build | Hot I/O thread | Its p50, ms | All I/O threads after the spread | Their p50, ms |
|---|--:|--:|--:|--:|
| `dd9c820` | 81, 76, 71 | 18.3, 16.3, 15.9 | 552, 541, 553 | 17.2, 16.7, 15.9 |
| `1d98e49`: epoll, BoringSSL, pacing from two calls a frame, other JVM options | 74, 74, 69 | 17.3, 16.4, 16.1 | 564, 549, 529 | 8.7, 7.7, 7.2 |
| ...and `DirectSocket` (`b5ff01f`) | 65, 64, 63 | 15.9, 15.8, 15.4 | 498, 472, 465 | 7.8, 6.8, 6.5 |
| A later build, without the beat | 63, 63, 66 | 16.1, 15.8, 16.0 | 497, 474, 467 | 7.9, 7.3, 6.4 |
| ...and with it | 61, 50, 64 | 16.6, 14.7, 17.2 | 441, 439, 479 | 7.0, 7.3, 8.5 |
| ...and half the frames allowed, paced from one call a frame | 45, 63, 57 | 16.9, 16.8, 16.2 | 395, 413, 407 | 13.7, 14.1, 14.1 |

A second series, on later builds that also have the cheaper call and the generator's beat:

| Build | Hot I/O thread | Its p50, ms | All I/O threads after the spread | Their p50, ms |
|---|--:|--:|--:|--:|
| `dd9c820` | 77, 80, 81 | 16.5, 17.5, 17.8 | 548, 552, 544 | 16.5, 16.2, 15.9 |
| With the beat (`a6d4eb5`) | 51, 54, 54 | 15.0, 15.4, 15.3 | 377, 370, 367 | 6.8, 6.5, 6.6 |
| ...and the pace worked out, sooner, and from one call a frame (`5ab608b`) | 52, 50, 56 | 15.5, 15.5, 15.5 | 335, 338, 334 | 13.4, 13.6, 13.1 |
| ...and one answer for a frame (`d5cd5f2`) | 51, 49, 53 | 15.9, 15.6, 15.8 | 336, 319, 322 | 10.4, 10.1, 10.2 |

The beat gains about 7% after the spread and nothing before it, where the pace has already made frames rare. The earlier pace buys a tenth of the
I/O threads' CPU for twice the median, and the mended count wins half of that back. We kept it, since on small servers the tunnel's cost for each packet
comes on top. One answer for a frame gained 3% at most, less than the segment counts promised.

## What is left

On the 4-core servers, just before these last two changes, the hot I/O thread spent 38% in the kernel, 14% in TLS, 33% on the calls and 15% on Netty's read
path and tasks. Without that last 15% it would still cost over half of `dd9c820`'s. Going lower takes fewer frames, and so a longer wait, or TLS in the kernel, which
Java's engines cannot hand their keys to.

After a record that fails its check, BoringSSL sends its alert, but the socket stays open until its next byte or the idle limit. It accepts nothing more.

## Wrong guesses

- **That native TLS and epoll would be a large gain.** With the steadier pace they took the busiest I/O thread from 82, 80, 82 to 79, 79, 76. Both
  sat behind the same pipeline, whose cold objects cost twice what TLS did. On the 4-core servers the worst second went from 8.8 s to 1.9 s
  in one run each, mostly, we think, from the pace.
- **That `wakeup()` means the same on every transport.** Netty's epoll handler forgets one that comes just before its wait, and the decision thread then
  slept until its next timer. It is now woken with an empty task.
- **That pacing a light connection is pure loss.** Leaving those with under two calls a frame alone halved the median after the spread, but gave back
  what native TLS had saved. The threshold is now one call.
- **That a count of unanswered calls was right because it was simple.** Announced routes were subtracted from it as answers. After the first
  split it never reached zero again, and answers waited for the pace's timer. Reading the code found it; no test or profile had.
