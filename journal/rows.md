# Calls as rows

An entry's bytes are the only command, and a plain charge, reserve, commit or release waits for the log as a row of its batch. That took a range at its peak
less far than we hoped. This entry says what each step gave, and why the rest is dear.

## The problem

At its peak a range took 1.65 µs of its leader's decision thread for a call, against a floor of 0.4. So `one-range.json` could not reach 400,000 decisions a second, which is 650,000 calls.
A prototype that carried one workspace's plain calls from frame to answer in a ring of primitives took 0.99 µs. It had a second copy of the ledger's rules and of three formats, and knew nothing of splits or overload.

## The design

| Part | What it does | What it replaced |
|---|---|---|
| `CommandRows`, `CommandRow` | Read an entry into reused rows, 64 at a time, on every replica | The leader applied its own command objects, and a follower decoded new ones |
| `KeyRules` | The one copy of the rules for keys. A command that does all it asks comes out `AS_ASKED`, with no record or hold to read | Rules that returned the key's state |
| `KeyCalls` | Looks a key up and writes its command straight into the batch | A `KeyAttempt` and a `Command` for every call |
| `WorkspaceFacts` | Account, proof, room and periods, once for a run of calls on one workspace | Each call asked for each |
| `CallRows` | Answers a row. If it is denied, shed, abandoned or short, it becomes a `KeyAttempt`, with its command read back from the bytes | |

There is no fast path beside a slow one: an attempt that returns from a disk read goes through the same `KeyCalls.onNewKey`. Each format still has one writer, which the objects call too.
`ApplyHarness` gives the same digests of images and records before and after.

## Each step

`experiments/CallHarness.java` ran the builds in one JVM on a crowded machine, one run for each block. The first build in a run pays up to 6% more, so the first block overstates the gains.

| Build | Decision thread, ns a call | Bytes allocated there |
|---|--:|--:|
| Before | 2,168 | 433 |
| One apply, from the bytes | 2,120 | 461 |
| ...and facts once for a run | 2,046 | 462 |

| Build | Decision thread, ns a call | Bytes allocated there |
|---|--:|--:|
| Before | 1,935 | 433 |
| One apply, and facts once for a run | 1,900 | 462 |
| ...and no object for a plain call | 1,859 | 350 |

| With about 600,000 holds | Segments of 96 KiB | Larger segments |
|---|--:|--:|
| Up to 800 KiB, run second | 1,821 | 1,584 |
| Up to 768 KiB, run first | 1,859 | 1,712 |
| Up to 384 KiB, run first | 2,076 | 2,033 |

The harness has no bridge and no backlog, and saw only a part of what a cluster gains. With the first three steps and segments of up to 768 KiB, three nodes on a quiet 32-core VM gave these, in one run each:

| Workload | Decided a second | p99, ms | The busiest decision thread |
|---|--:|--:|--:|
| `one-range.json` at 400,000 | 292,000 → 367,000 | Undecided requests → 2,245 | 99% → 95% |
| `peer-hot.json` at 1,000,000 | All | 1,204 → 11.5 | 92% → 74% |
| `peer-fleet.json` at 1,000,000 | 648,000 → 735,000 | Both overloaded | 89% → 94% |

Both builds of `peer-hot.json` fell seconds behind while the limit was first split, so that row shows how soon they caught up.

Two later changes followed profiles, and were not timed alone. Both cache lines of an attempt are loaded ahead: the second was 4% of the leader's thread. A group's accounts are loaded a step at a time, with
their names: comparing names was 3% of a fleet's.

## Against 0.3.0

`bfb0c01` also has a cheaper turn, one rule for waiting and placement by room. Three nodes on a quiet 32-core VM, in turn, one run each, with clean audits. 0.3.0 comes first in each cell.

| `bench` | p99, ms | CPU a decision, µs | The busiest decision thread |
|---|--:|--:|--:|
| `one-range.json --scale 0.8 --duration 17`: 400,000 a second | 897 → 36 | 10.4 → 8.7 | 97% → 83%, or 1.27 µs a call |
| `peer-fleet.json --scale 0.7 --rehearse 6 --warmup 4 --duration 10` | 16 → 19 | 9.7 → 9.4 | 82% → 76% |
| `peer-hot.json`, the same at 1,000,000 a second | 11 → **1,016** | 6.9 → 7.0 | 73% → 84%, while catching up |

So one range now keeps up with 400,000 a second, but **the goal of 10 ms there is missed.** The yardstick was not run again; these rates and costs are no nearer its goals than [before](decision-cost.md).
`peer-hot.json` begins at its full rate on one range. 0.3.0 had caught up by its third second, and `bfb0c01` only by its eighth. A build from before the rows was as slow to catch up; the cause was not traced.

In `CallHarness`, calls that are three quarters replays cost the decision thread 1,781 ns before and about 1,680 after. With two thirds usage reads it is 2,364 and about 2,430.

## Segments that grow

With 600,000 holds there were 1,000 segments. Each look-up missed the cache on the directory, the segment and two arrays' lengths before it reached a slot, and the table was a fifth to two fifths of the thread.
Past 16 MiB, segments now grow with the table, to 768 KiB. A checkpoint sorts a segment by one packed word for each row (`RowSorter`), not by comparing rows.

`ApplyHarness` as a leader, 0.3.0's code against today's, taking turns, one run each:

| | 156,000 holds | 777,000 holds |
|---|--:|--:|
| Look-up and apply, ns a command | 589 → 580 | 657 → 604 |
| The sweeper, ns a command | 39 → 40 | 33 → 27 |
| Encoding an image, ms | 47 → 25 | 190 → 100 |
| A page of 1,000 holds, ms | 0.22 → 0.21 | 0.35 → 0.22 |
| **A 32-way split, ms** | 4.7 → 3.8 | **6.6 → 9.7** |
| Heap for a hold, of 182 bytes counted | 161 → 147 | 164 → 159 |

Growing from the start made that split 12 to 18 ms, and would have slowed `hot-split.json`'s too. So small tables kept small segments, [until cuts were spaced](cost-of-a-call.md#each-step).

## Wrong guesses

- **That the deep chain of calls was the cost.** With the JVM's default limits on inlining, the harness took 1,462 ns against 1,434.
- **That the objects were.** Taking away two fifths of what a call's start allocates gained 2%.
- **That huge pages would help the table of holds.** An overlapped miss took 21 ns off the heap on huge pages, and 23 ns on it. Three lines took 42 ns within one page, and 51 in three. It is the lines that count.
- **That the codecs had slack.** Checking a key eight bytes at a time left decoding at 365 ns against 364, and writing a hold without a callback left encoding at 192 against 186. Neither was kept.
- **That the table's loops that load ahead could be fewer.** With four for six, the table's share of the profile was larger, though that run had more holds too. They are six again.

## Why it is still three times the floor

A call touches about 25 lines that are not in the core's cache, at 15 to 25 ns each. These are shares of the leader's thread, from one profile under overload before the segments grew:

| Share | What | What would cut it |
|--:|---|---|
| 18% | The table of holds, once to start a call and once to apply it | A flat table, which [cannot be split quickly](holds-table.md#what-was-not-built) |
| 16% | The attempt, its request and its position, fetched from the I/O thread's core, and the attempt again for the answer | The prototype's ring. **It was not built:** the bridge, the limiter and the backlog would all have to queue rows |
| 11% | The backlog, which only overload uses | |
| 17% | The turn and the peers' sockets | [The roofline](roofline.md) |
| 7% | Finding records, of which half is for the 4% of calls that are replays | |

Requests and answers on the I/O threads are still objects. Decoding, hashing and encoding take about 0.5 µs a call, a tenth of a microsecond of it SHA-256, which the stored format fixes.
