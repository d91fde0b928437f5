# The peak

## The problem

With [lanes](lanes.md), three nodes peaked at 2.4 to 3.3 times PostgreSQL, where five were wanted. Their decision threads ran for only 53 to 69% of the time, and nobody knew what else was full.

Unless stated, figures are from an otherwise idle 32-core EPYC VM with one disk, for three nodes of three lanes and plain charges on 40,000 workspaces. A single figure is one run of 5 s, and such runs differ by a tenth.

## The steps

| Step | How we knew | Before | After |
|---|---|--:|--:|
| Accounts in flat rows, arrays in place of hash maps, and an audit that notes charges in groups | Profiles | 998,000 a second at 13.4 µs | 1,221,000 at 10.2 |
| ...accounts' share of the decision thread, on 12 busy cores | | About 28% | 17% |
| ...the backlog's share of it | | 8% | Under 2% |
| ...the generator's CPU a decision | | 5.1 µs | 4.3 |
| The peers' driver in place of `bench` | Five generator threads ran all the time | 1,221,000 | 1,658,000 to 1,934,000 |
| Four I/O threads in place of ten, with a fourth lane or a larger heap | Each ran for a quarter of the time, and woke for few calls | 1,820,000 at 9.9 µs | 2,238,000 at 8.7; 2,115,000 at 9.0 |
| Filters are read through a `ByteBuffer` | Probes had risen to a sixth of all CPU | 1,800 ns for 15 filters, in a loop | 300 |
| Single HTTP calls do not lengthen the beat. Three nodes with 8 cores each, 256 calls at once | Threads were idle for two thirds of the time | 67,000 (0.5.0) | 99,000 |
| ...and have no beat until the machine is 80% full | A switch in one cluster | 99,000 at 102 µs | 132,000 at 98 |

Each port's connections now go to the I/O thread that has fewest. One thread had run for 95% of the time where the mean was 66%. That change was not measured alone.

**The largest step made the product no faster.** `measure.py` scaled its workload to 0.3, which also cut 16 callers to five. So every peak in [lanes.md](lanes.md#figures) was that of five generator threads, and its HTTP rows were nearly so.
`bench` also takes 4 µs a call from the nodes' cores, and half a minute around each run. The yardstick therefore drives Tallyhall as it drives the peers, and checks totals and first answers instead of the whole audit.
Resends now count as decisions for nobody, which lowers the peers' figures by 5%.

## Flat rows

A charge followed about nine cache lines, on each replica and once more on the leader. `ChargeRows` keeps the period's end, the meter and the shares in two arrays, and any other edit of the account ends the row.
Counters in the row itself would save one more line, but every checkpoint and split would first have to write all rows back. Where charges and holds alternate, rows cost 2% of the decision thread and gain little.

**The first version let replicas differ.** A rule about the end of credit was added to the account in the same hour, and a row outlasted it. The simulation failed in one seed of 14.
A row is now kept only if the account's own `hasFree` allows the most that the row would, at the row's last instant.

## The filters' trap

The code was unchanged, yet probes went from 6% of a node's CPU to 15% or more within a few commits. The JIT keeps one type profile for all accesses to a `MemorySegment`.
In a small program, reading other kinds of segment first made the same probes six to eight times slower. We did not find which code did that in the node. A `ByteBuffer` is profiled where it is used, and stayed at 300 ns.

## What lost

| Trial | Result |
|---|---|
| The parallel collector, in nodes and generator | 1,577,000 at 8.6 µs against 1,221,000 at 10.2, while the generator was the limit. The p99 rose from 43 to 72 ms |
| ...with huge pages | 1,418,000, with a p99 of 174 ms |
| The JVM's default inlining | No gain, and three cores still compiled after 15 s |
| Twice the calls in flight | No gain, or a loss of a seventh |
| No rests for flushes and merges; a beat of 1.5 ms; no beat | 1,851,000; 1,876,000; 1,965,000, between runs of 1,658,000 and 1,934,000 without them |
| Probes without bounds checks | Within the noise, since memory is the limit |
| No pace between forwarding nodes | No change |

At 20,000 a second, no setting mends the cost of lanes. Nine logs sync on one disk, each for a call or two:

| Three lanes | Median, ms | CPU a decision, µs |
|---|--:|--:|
| **No beat,** the default | 1.8 | 385 |
| A beat of 0.15; 0.3; 0.45; 0.7 ms | 2.0; 2.0; 2.1; 2.8 | 343; 338; 282; 180 |
| No beat, and the decision thread syncs | 2.2 | 200 |
| One lane, for comparison | 1.45 | 163 |

The cure would be to keep a light load in one lane. A range that changes lanes copies its records, so that was not built.

## What lanes cost an idle node

| One run on 12 busy cores, 25 s after the start | 0.5.0 | One lane | Three lanes |
|---|--:|--:|--:|
| Ready, new; restarted, s | 4.0; 3.6 | 4.7; 3.3 | 4.5; 5.0 |
| CPU, % of a core | 8 | 9 | 20 |
| Memory, MB | 175 | 178 | 2,065, and 236 once mended |

Founding three lanes allocated for long enough to pass for load, so `HeapTarget` grew the heap. It now also wants a busy log.

## The roofline

The floors are estimates for 40,000 workspaces, summed over three replicas. Today's figures are a profile at 1,820,000 a second, before the I/O threads and the filters were mended.

| µs a decision | Floor | Today | Why it is over twice the floor |
|---|--:|--:|---|
| I/O threads | ~0.8 | 3.9 | Over a third was filter probes. The rest is decoding into objects, two hashes and wake-ups |
| Decision threads | ~1.0 | 3.4 | No method takes over 6%. Most time is cache misses, on objects that another core made |
| Flushes and merges | ~0.6 | 1.6 | Each replica sorts and rewrites its own records |
| Log, collector and compiler | ~0.1 | 1.0 | Nine logs' syncs, and over a kilobyte of garbage |
| **All** | **~2.5** | **9.9** | |

One node on three cores needs 3.2 µs, and the same work on twelve needs 5.0 to 5.4. We guess that distant or shared cores cost the difference, but the test machine has no counters to show it.
The next step would be to pass calls between threads as flat rows too.

## On twelve cores

Here the nodes have one lane each, and the rest of the machine was busy. These are three rounds of `yardstick --connections 12 --seconds 4 --probes 0` on the final code.

| Thousands of decisions a second, and µs of CPU | Valkey | PostgreSQL | Tallyhall |
|---|--:|--:|--:|
| One limit | 301; 304; 291, at 5.4 to 6.0 | 507; 523; 439, at 16 to 19 | 1,065; 1,179; 1,265, at 4.9 to 5.7 |
| 40,000 workspaces | 172; 173; 228, at 7.1 to 9.4 | 426; 380; 398, at 20 to 22 | 771; 906; 827, at 6.1 to 7.1 |

Single HTTP calls on three nodes of three cores ran at 54,000, 60,000 and 60,000 a second, in turn with 0.5.0's 36,000, 51,000 and 49,000.

## On 32 cores

These are three rounds of `yardstick --seconds 4` at `515de3cf`. Tallyhall had 8 and 32 connections and three probes. The peers had only closed loops.
**Other tenants held the VM up by 475 to 675 core-seconds in each round,** against 20 or less in earlier runs, which slowed every system.

| Thousands of decisions a second, and µs of CPU | Valkey, once | PostgreSQL | Tallyhall |
|---|--:|--:|--:|
| One limit | 320, at 5.5 | 353; 206; 265, at 25 to 26 | 2,081; 1,571; 2,190, at 6.8 to 7.6 |
| 40,000 workspaces | 241, at 7.2 | 254; 477; 308, at 25 to 31 | 1,252; 1,398; 1,711, at 8.3 to 9.4 |

**Five times the best peer is not shown.** These rounds give 4.9 to 6.9 times on one limit, and 2.9 to 5.6 on many. But PostgreSQL reached 523,000 and 550,000 earlier that day, and against those the ratios are 3.0 to 4.2, and 2.3 to 3.1.
Only one probe of 18 held a p99 of 10 ms, at 166,000 a second. Four earlier probes on a quiet host, from 467,000 up, failed too. The cause is not traced.

Single HTTP calls ran once each. With 24 shared cores they reached 132,000 a second, against 0.5.0's earlier 104,000. With eight cores for each node they reached 80,000, against 67,000.
One node's peak was last measured before the final steps: 1,490,000 on twelve cores and 672,000 on three. One lane ran for 89% of the time and the others for about half, since a single cluster moves no range between lanes.
