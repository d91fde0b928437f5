# The roofline of a decision

What must a decision cost on this hardware, and where does the rest go? At release 0.3.0 there was a factor of two to four in each of three regimes, and no one change that saved a third.
So the work is many steps, each measured by itself. This entry has the floors, the steps, and the trials that lost.

## How it is measured

`bench workloads/variants/node-of-fleet.json --nodes 4 --tls --jvm-option=-XX:ActiveProcessorCount=4` gives each node what one of 200 gets in `fleet.json`: 730 connections and 10,000 requests a second.
A decision is then 1.39 calls. Threads' CPU is from Linux's `schedstat`, and the stages from async-profiler. The floors are small C and Java loops, with caches emptied between rounds; those marked ~ are estimates.

The machine is a 32-core AMD EPYC VM. One build has cost from 81 to 136 µs a decision there, by the hour, so builds run side by side, and differences under a tenth are weak.
Keep everything off core 31, which takes the disk's interrupts. Runs last half a minute, so about 4 µs of each figure is compiling.

## Three regimes

| | Floor | 0.3.0 | The gap |
|---|--:|--:|---|
| **A fleet's node,** one call a frame: µs a decision on all nodes | ~41 | 98 | TLS, Netty, the turn, and the sync's hand-offs |
| ...its median wait on loopback, ms | ~1 | 5.1 | Four beats in a row |
| **The hot leader,** nine calls a frame: I/O thread, % of a core | ~30 | 49 | Three quarters is paid by the frame |
| ...decision thread | ~18 | 40 | The calls, and then the turn |
| **A range at its peak,** full frames: decision thread, µs a call | 0.4 | 1.65 | An object and a long chain for each call |

## What the machine charges

| Operation | µs |
|---|--:|
| Receiving a small packet; sending one, of which 60% is delivery on loopback | 2.4 to 3.0; 10.4 to 14.0 |
| A timed sleep; how late it ends | 33 to 48; 93 to 127 |
| A wake-up, for the waker; for the sleeper | 15 to 21; 20 to 35 |
| Opening and sealing 100 bytes with BoringSSL's engine; with bare AES-GCM | 2.8 to 4.0; 1.0 |
| A durable append by a worker; by the thread itself | 129 to 201; 73 to 125 |
| A cache miss that the next step depends on; one that overlaps others | 0.33; 0.016 |

## A fleet's decision, by stage

In µs on all nodes. The floors assume the same frames and turns.

| Stage | Floor | 0.3.0 |
|---|--:|--:|
| Callers: sending, and delivery on loopback | 15.5 | 16.3 |
| Callers: polling and receiving | 3.6 | 5.5 |
| Callers: TLS | 1.5 | 8.0 |
| Callers: Netty and flushing | 0 | 5.1 |
| Decoding, hashing, probing, encoding | ~1.1 | 5.5 |
| Starting, and applying on three replicas | ~3 | 11.2 |
| Raft, timers and the rest of a turn | ~2 | 11.5 |
| Peers' sockets and TLS | 2.5 | 8.1 |
| The sync and its hand-offs | 7.4 | 12.6 |
| Timed sleeps | 3.2 | 4.8 |
| Compilers, collector, record files, metrics | ~1 | 9.4 |
| **All** | **~41** | **98** |

Half of the floor is one packet each way for each call. A connection has 18 calls a second, so no bearable wait gathers two.

## The steps

| Step | Gain by itself | More |
|---|---|---|
| A cheaper replica: the log answers about its end from its own fields, a replica carries its own bookkeeping, and Raft's messages are written and read inside the frame | A fleet's decision thread 50.4 → 47.3 µs, in one run | [Below](#why-a-turn-stays-dear) |
| The decision thread makes the sync while turns are short | Of a fleet's CPU, 2 to 4% on a beat of 1 ms, and 14% on one of 250 µs | [Who makes the sync](direct-log.md) |
| One apply from the entry's bytes, and no object for a plain call while it waits for the log | A call on the decision thread −4 to −6% in a harness, and a fifth less garbage | [Calls as rows](rows.md) |
| Segments of holds that grow with the table | With 600,000 holds, a call −8 to −13%; a checkpoint's encoding halved; a 32-way split of 777,000 holds 6.6 → 9.7 ms | [Calls as rows](rows.md#segments-that-grow) |
| Those two with the other steps, at `bfb0c01` | A range at 400,000 decisions a second takes 1.27 µs a call, three times its floor. Its p99 is 36 ms; 0.3.0's was 897 | [Why it is still so](rows.md#why-it-is-still-three-times-the-floor) |
| Sockets read without Netty's channel | The I/O thread −3% in a fleet, and −7% on the hot leader | [Waiting](waiting.md#the-frame) |
| One beat that follows room, with the steps above | A fleet's median wait 4.0 → 3.4 ms for 18% more CPU; the hot leader's I/O thread 46 → 41% and its median 15.5 → 13.9 ms; single HTTP calls 16% over `ef508bb` | [Waiting](waiting.md#what-it-gains) |

### Together, on a crowded machine

0.3.0 and `a9675716` ran side by side three times, on four nodes at scale 0.3, at a load average near 60. These are not the goals' full loads.

| | 0.3.0 | Then |
|---|--:|--:|
| `node-of-fleet.json` with `--turn-micros 1000`: µs a decision | 176, 249, 270 | 209, 248, 268 |
| ...of which the decision and log threads | 101, 155, 168 | 100, 149, 154 |
| ...of which compiling | 14, 9, 12 | 48, 11, 18 |
| ...median wait, ms | 26, 5.3, 11.5 | 29, 4.9, 4.6 |
| `hot-split.json` unsplit, default beat: the leader's decision thread, % | 26, 26, 35 | 32, 32, 50 |
| ...p99, ms | 76, 79, 49 | 43, 47, 19 |

So CPU a decision has not fallen; the goal was three quarters. The hot leader's thread rose, where the goal was 0.6, probably because a node with room now spends it on shorter turns.
At full load on a quiet machine, with only the first two steps, that thread went from 35% to 34% in one run.

## Why a turn stays dear

The profile is flat: no Java method has over 1% of the decision thread. Each piece of a turn runs once a millisecond, after a sleep, and waits for its code and data.

- **An entry costs about 39 µs on its three replicas,** whatever it carries. That is the difference between one range and 24 at the same 16,000 requests a second, on a crowded machine. Raft's messages are a sixth of it,
  starting and applying calls in groups too small to overlap their misses over a third, and nothing else over a tenth. Only fewer entries would save much, which is the beat's business.
- **Peers' sockets** are one TLS record and one packet each way for each peer and turn. Two thirds of their cost is in the kernel and BoringSSL, which run cold here too.
  A frame is still copied once at each end, where it changes owner; that is about 1% of the thread.
- **Timers and nodes' JSON calls** took 11% of the thread in a node's first half minute, and 6% in its eleventh minute, at a lighter load that kept the thread as busy. Code that runs four times a second is compiled late.
  It is about 1.3% of a core then, spread over some twenty tasks, so it was left plain.
- **The hot leader's** decision thread spends two thirds of its time starting and applying calls. We had put the turn at 45%, but a profile of 0.3.0's turn on eight nodes had 30%. A free turn would not have halved that thread.

## Trials that lost

| Trial | Result |
|---|---|
| Loading all busy replicas' objects together as a turn begins, so that the misses overlap (`experiments/touch-replicas.patch`) | With 24 ranges, the decision threads 55.2 → 56.7 µs |
| The log with `O_DIRECT` and `O_DSYNC` | [No gain](direct-log.md#the-rivals) |
| The log by io_uring | 5% of a fleet's CPU, but only on Linux, and containers often forbid it |
| Callers' sockets by io_uring | The kernel charges the same |
| Sealing TLS records with bare AES-GCM | 6%, and not worth owning a record layer: driving the engine by hand has already cost two faults |
| The parallel collector on huge pages | A fleet's CPU +3%; one range's leader −12% |
| All holds in one flat table | 5% of one range's leader |
| The ahead-of-time cache in place of the rehearsal | The p99 of a split's second went from 57–70 ms to 264–311 |
| UDP; CUBIC in place of BBR; a thread that never sleeps | About 5, 0 and 3 µs a frame, in C loops |

[Turns](turns.md#what-lost) has earlier ones.
