# One rule for waiting, and a cheaper frame

## The problem

In 0.3.0 five mechanisms delayed a call in series, each with its own test for "busy":

| Mechanism | Its test | Delay |
|---|---|---|
| The client's pace | Frames a second, and the I/O thread's CPU time | Up to 16 ms |
| The I/O thread's poll beat, met twice | 6,000 events a second | Up to 0.5 ms each time |
| The turn, met about three times | Cores, peers, three rates, and whether any claim was open | 1 to 2 ms on four cores, however idle they were |
| The hold on a paced connection's answers | Half its pace | Up to 8 ms |
| The schedule of streamed HTTP batches | 10 batches in 4 ms | Up to 4 ms |

On loopback a fleet's median wait was 5.1 ms against a [floor](roofline.md) of about 1. On separate 4-core servers it was 16 ms more than two bare round trips.
One exhausted budget shortened all of its node's turns, and 256 single HTTP calls at once had fallen from 144,000 to 91,000 a second.

## The rule

A node spends its room on short waits, and gathers only as that runs out. `Beat` has the rule, and [the manual](../server/README.md#waiting) its figures.

- **Room counts waits for a core** (`Occupancy`). On those servers a thread waits for 0.6 to 0.8 of the time that it runs, since each packet costs the machine about 50 µs outside the node.
  CPU time called a thread a third full that was nearly two thirds full.
- **The beat is a function of room, and has no memory.** A longer beat frees room, so it settles by itself, and there is no integrator to wind up in a stall.
- **The machine's room counts, not only the thread's.** Our first curve looked at the decision thread alone. It gave a 32-core machine the turns of a 4-core one, and single HTTP calls, which are
  a closed loop, ran at 54,000 a second where turns of 0.2 ms gave 68,000, and 80,000 once the I/O threads stopped sleeping too. So on a short beat they wake for each packet.
- **Paced calls lengthen the beat.** The hot leader and a fleet's node are about equally occupied, but one wants 2 ms and the other 0.6. What differs is that the leader's calls have waited 8 ms already.
- **I/O threads keep to the turns** (`IoLoop`). A turn's answers wake the thread, which sends them and then reads. On a long beat it reads once more in between.
- **Answers wait 2 ms at most for the rest of their frame,** with one timer for a round in place of one for a connection (`AnswerRounds`).
- **A connection is paced only if that gathers two calls,** or one once the thread is nearly full. Its rate used to be judged from six calls. A caller with 25 a second often has six close together,
  and was then paced, with its answers held, for no gain.

The rate rules, the peers' rule, the claims' exception and HTTP's schedule are gone.

## How it was measured

The shared machine ran at a load of 30 to 95, and a quiet one still had slow hours. Separate runs could not tell a twentieth from nothing. So one cluster ran with every variant built in,
and changed between them every 3 s; for the frame's cost, at random every 20 rounds of the I/O thread. All had TLS, 0.3.0's generator and a clean audit.

## What it gains

These are from a quiet 32-core machine, one cluster at a time, and include the cheaper replica, the direct sync and the first of the rows. CPU is that of the I/O, decision and log threads.

`node-of-fleet.json` on four nodes of two cores each:

| | CPU a decision, µs | Median wait, ms |
|---|--:|--:|
| 0.3.0 | 76, 75, 78, 78 | 4.0, 4.0, 4.0, 4.0 |
| **By room,** which came to 560 µs | 86, 94, 92 | 3.1, 3.7, 3.4 |
| `--turn-micros 1000` | 71, 76, 80 | 3.8, 3.8, 4.0 |
| ...with no read between turns | 68, 70, 68 | 4.3, 4.3, 4.3 |
| `--turn-micros 700` | 85, 91, 88 | 3.4, 3.6, 3.4 |
| ...answering before the sync too | 89, 93, 92 | 3.3, 3.5, 3.2 |
| `--turn-micros 500` | 95, 93, 93 | 3.2, 3.0, 2.9 |

**The goal of 0.6 of the wait at no more CPU was missed, and so was 0.75 of the CPU on a beat of 1 ms.** The default buys 0.84 of the wait with 1.18 of the CPU, on a node that has it to spare.
The curve of wait against CPU has hardly moved. A call meets about three turns on three nodes whose beats are not in step, and each turn has a sleep, a sync and its peers' packets.

`hot-split.json` before its split, on three nodes with three eighths of the neighbours:

| | The leader's I/O thread, % | Its decision thread | Median wait, ms | CPU a decision, µs |
|---|--:|--:|--:|--:|
| 0.3.0 | 46 | 31 | 15.0, 15.5, 15.7 | 19, 20, 20 |
| **By room** | 41 | 29 | 13.7, 14.1 | 22, 24 |
| ...with no read between turns | 40 | 30 | 14.7, 15.4 | 23, 24 |
| ...with no hold on answers | 44 | 31 | 13.8, 14.2 | 24, 23 |
| ...with a beat of a sixteenth of the pace | 45 | 39 | 12.7, 13.0 | 25, 27 |

The I/O thread's 0.89 misses the goal of 0.8. The total rose because the followers have room, and now take short turns.

`wrk` with 256 single HTTP calls at once, on three `dev` nodes:

| | Decisions a second | One caller alone, median ms |
|---|--:|--:|
| `ef508bb` | 95,000; 94,000; 95,000 | 0.86, 0.93 |
| By room | 106,000; 110,000; 110,000 | 0.87, 0.85 |

An idle node's decision and I/O threads took 2.3% of a core against 2.2% before, in one pair of runs. Nothing here was run on separate servers, so the pace's new threshold and the deletion of HTTP's schedule are unmeasured there.

The untried lever is to put peers' beats in step, so that entries, syncs and acknowledgements each meet a turn that is just beginning.

## The frame

The I/O thread's CPU for each socket that it read, in µs, once compiling had settled, on a beat of 1 ms:

| | Two of a fleet's nodes | The hot leader |
|---|--:|--:|
| Through Netty's channel | 35.8; 35.7 | 56.8 |
| Straight from the poller to `DirectSocket` (`DirectReads`) | 34.7; 34.7 | 52.8 |
| ...and all reads before any decrypting | 34.6; 34.0 | 53.4 |
| ...or all sealing before any sending | 34.2; 34.2 | 51.3 |
| ...or both | 34.2; 33.7 | 52.1 |

The direct read stays. Without epoll the channel reads as before. A profile of the hot I/O thread then had 33% in `send`, 13% in receiving, polling and sleeping, 14% in TLS and 27% in the calls.
So a frame is within twice its floor, and most of that is the kernel's.

A round takes at most 256 sockets. These loads have 7 to 30 ready in a round, by their frames and rounds a second, so the cap binds only in a storm. A full round is followed by the next at once.

## What lost

`experiments/one-thread-and-staging.patch` has these, each behind a switch.

| Trial | Result |
|---|---|
| One thread for sockets and logic: the decision thread borrows the I/O loop while it is on a beat | A fleet's three threads took 79 and 81 µs a decision against 77 and 88, at a median of 8.2 and 8.6 ms against 5.2 and 13.1, on a noisy disk. The thread went from 28% to 61% of a core. On the 4-core servers the two threads are occupied for 1.0 to 1.3 cores, so a usual node there could never use it. |
| ...and the sync too | 62 and 64 µs, but a median of 14 to 15 ms, since syncs took 1.3 ms and no socket was served meanwhile. The decision thread [makes the sync](direct-log.md) only while it is quick. |
| Staging a round's TLS apart from its system calls | 1 to 2% of the I/O thread, above. It needs bytes held in each socket between two steps. |

The wrong guess was that TLS costs twice what it does alone because the kernel's work between two records evicts the engine's code. Staging would have cured that.
What is cold is more likely each connection's own state, which no order of work helps.

Bare acknowledgements were left alone. Nine in ten are the callers': a connection with 18 calls a second is silent for longer than Linux will delay one.
