# The cost of a decision

## The problem

The goals, on one 32-core machine with three nodes:

| Goal | Measured | |
|---|---|---|
| `one-range.json` at 400,000 a second with a p99 of 10 ms | p99 10.2 to 15.2 ms at 150,000; 30 ms at 250,000 | **Missed** |
| Twice the better peer's peak at a p99 of 10 ms: 830,000 on one limit, 740,000 on many | p99 16 ms at 600,000 and 12.7 ms at 800,000 on one; 15 ms at 500,000 on many | **Missed** |
| No more CPU than the cheaper peer: 4.9 µs on one limit, 6.8 on many | 7.8 and 10.0 µs | **Missed**, at 1.6 and 1.5 times |

The peers' figures come from the same VM within the same ten minutes as ours, apart from the runs at 250,000 and 800,000. They are
3-second closed loops, and ours are single runs of 6 to 8 s at chosen rates, not a search. That VM was slow: Valkey has taken 3.8 µs on others.
Its memory was touched once before the runs.

Profiles showed no one cause. A cache miss costs 25 to 50 ns there even when many overlap, so the work was to make fewer of them.

## What was done

| Change | Why |
|---|---|
| [Holds in segments](holds-table.md) | The largest part of apply |
| I/O threads probe the files' filters | The probes were about a quarter of an overloaded leader's decision thread. A result names the files that it covered, and the look-up probes any newer ones. The simulation reuses old results on purpose, and catches `stale-filter-probe`. |
| A resend is looked for in memory before any filter | It used to probe every filter twice |
| Requests in a frame share their workspace and meters; charges in an entry share their answer; workspaces share their index of meters | Fewer objects, and fewer lines for the decision thread to fetch from another core |
| A busy I/O thread asks for a pace of 1 ms | 8.8 µs a decision against 10.0 at 800,000 a second, with a like p99; one run each |
| No spinning between turns | It was 45% of the decision threads' CPU at 500,000 a second. Its effect on the peak was not measured alone. |

`bench workloads/one-range.json --scale 0.3 --rehearse 5 --duration 16`, alternately:

| | Before, at `bae3efe` | After, at `6c99677` |
|---|--:|--:|
| p99, ms | 22; 4,145; 46 | 15.2; 10.2; 10.6 |
| CPU a decision on all nodes, µs | 24.2; 26.3; 24.5 | 20.7; 20.7; 19.1 |
| The leader's decision thread, µs | 6.7; 7.0; 6.7 | 4.8; 4.5; 4.4 |

The later commit also has other changes to placement and routing.

## What failed

- **Merging 15 files at a time** saved about a third of the merge thread's time, but probing the extra filters then took 950 ns a request, before the change to probing below.
  It is 8 again.
- **Slicing a filter's line** to save bounds checks was slower. Under `PerMethodTrapLimit=0`, adding a key through `MemorySegment.get`
  and `set` took 78 ns, and through a constant `VarHandle` 20 ns.
- **Probing in one pass** without branches took twice as long as loading the lines first in a shorter loop.
- **Dropping the JIT's trap options and the heap's growth ahead** (`experiments/no-warm-flags.patch`). One run without the options had a worst second of 63 ms
  against 518, and a leader that needed 16% less CPU. Three alternating runs of `hot-split.json --nodes 8 --rehearse 10 --duration 33` without both
  said otherwise: 163, 230 and 827 ms against 56, 110 and 152. Both stay. These runs do not show which of the two matters.

## What is left

At 800,000 charges a second, a decision costs about 3.9 µs on I/O threads, 2.6 on decision threads, 1.2 in sealing and merging, and 0.6 in the log.
In a profile at 600,000, about half of the I/O threads' part was sockets and wake-ups.

Requests and commands are still objects: five small ones for a charge on the leader's decision thread, and four on a follower. Rows in rings were
not built, because holds and filters cost more and came first. They are the next step for the decision thread.

Followers still index their records. By the profile, skipping that would save about 35 ns a record, and make a new leader pause to index just after a split.
