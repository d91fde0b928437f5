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

## The second round: one call on the leader

Everything above is from before `dd9c820`. What follows covers a call from its bytes in a frame to its answer's, without [apply](holds-table.md) and sockets.

### The problem

A profile of `hot-split.json`'s leader before the split (three nodes, 131,000 calls a second, a shared machine with a load of 49) gave these
nanoseconds a call:

| Decision thread, 3,470 in all | | I/O thread | |
|---|--:|---|--:|
| Keys in flight | 210 | Decoding and checking | 230 |
| Measuring a workspace's memory for each hold | 100 | Hashing | 190 |
| Queueing a command, and encoding it later | 190 | Probing filters | 185 |
| Waking a worker for a read, and taking its result | 140 | Metrics | 125 |
| The rest of intake, look-up and answer | about 700 | A callback for each call | 50 |

The read workers took another 840.

### The roofline

| Stage | Bound | Why |
|---|--:|---|
| Hash | 100 ns | A name and a UUID fill two SHA-256 blocks, of 50 ns each with the processor's instructions. The hash is part of the stored format. |
| Probe | About 10 ns a file and new key | One cache miss each, overlapping. There are 8 to 15 files here. |
| Decode | About 30 ns | 70 bytes are read once. |
| Intake to answer | About 100 ns | Five lines come from the I/O thread's core, and one of the recent records' index from memory. |

With warm caches the hash now takes about 165 ns, the probe 150 for the average call, decoding 105, and intake to answer about 350.

### The instrument

Two processes with the same code differed by up to 20% on the shared machine, which hid nearly every change. `experiments/CallHarness.java` therefore loads
several builds into one JVM and alternates them turn by turn. Copies of one build then agree within about 3%, but for the first, which pays up to 6% more.
They also evict each other from the caches, much as a node's sleeps and system calls do: the same code takes 850 ns alone, and 2,200 to 2,400 as one of nine.
It is a cluster of one with no sockets, so it cannot see wake-ups, the bridge or metrics.

### Each change by itself

One run for each block of rows, at 130 calls a turn and 4 a frame. Each row adds to the one above. Figures are nanoseconds a call.

| Change | I/O thread | Decision thread | Remark |
|---|--:|--:|---|
| Before | 1,170 | 3,078 | |
| Keys in flight in an array that shrinks (`KeyMarks`) | 1,171 | 3,018 | Within the noise. The old map is large only after a burst, and the harness has none. |
| Loading the key and the amount ahead | 1,161 | 3,083 | No gain |
| The key stays bytes; a thread's calls share workspace and meters; one amount needs no array | 1,067 | 2,971 | Decoding allocates 276 bytes, from 384 |
| Commands are encoded as they come (`StepQueue`) | 1,028 | 2,952 | It mostly moved the time |
| A workspace's memory is measured once a turn | 1,048 | 2,932 | Replaced below |
| Sweeping and loading the marks once for a group | 1,062 | 2,796 | |
| A commit's answer shares the request's amounts | 1,024 | 2,738 | |

| Change, after the new table of holds | Probe | Read workers | Decision thread | Remark |
|---|--:|--:|--:|---|
| Before | 344 | 350 | 2,390 | |
| Filed tables stay 10 s, not 2 | | 162, from 303 | 2,277, from 2,280 | A third as many disk reads. A node that stores 80,000 keys a second keeps about 35 MB more. |
| A read reuses its buffer | | 135 | 2,320 | 14 bytes a call, from 80 |
| Marks are loaded before apply; no search for homes at each tick | | | 2,256 | |
| Workspaces are measured only when memory is scarce; no streams in reads | | | 2,189 | Aimed at fleets, where these were about 4% of the decision threads. That was not measured again. |
| The request is loaded when its group starts, not when it arrives | | | 2,156, from 2,162 | For calls that waited in a backlog, which the harness does not have |

The probe was measured apart, with 8 calls handed over at once:

| Change | Before | After |
|---|--:|--:|
| All files' lines are loaded before any is tested (separate processes) | 214; 234; 217; 242 | 148; 176; 159; 175 |
| That loop calls no method | 363 to 432 in 7 of 14 copies, else 205 to 263 | 236 to 309 in 11 of 11 |

In the slow copies the compiler had left `word` or `lineOf` as a call ("already compiled into a medium method", "low call site frequency"), which varies from run to run.

Counting attempts by thread, and answering a connection without a callback, remove the 125 and 50 ns of the profile above, but for about 15. They were not timed alone.

### What failed, and wrong guesses

- **Testing a key's first bit while its line is loaded** (`experiments/sifted-probe.patch`): 182, 185 and 186 ns against 160, 153 and 153.
- **A profile blamed one map look-up for 110 ns a call,** and a constructor for 40. I took both for misses on the I/O thread's objects, but loading those ahead changed nothing.
  The constructor's hot instruction was the collector's store barrier, which reads a field that has just been written. It probably waits there for earlier stores that missed.
- **Submitting reads once a turn** was not built: a busy finder already waits for its last job, which returns in the next turn. Gathering for longer would
  delay the new keys that a filter passes by mistake, and with a day's files those may be near 1% of all.
- **Reading cached blocks without a worker** was not built. A read takes about 8 µs with its search and checksum, and two a turn would cost the decision thread as much as the one wake-up.
- **The commit's shared amounts** were dropped once, since separate processes showed no gain, and came back with the better instrument.

### What is left

The decision thread's profile is flat: outside the table of holds, no method has 3%. A path that runs a few times a turn costs far more than its instructions, since its code
is no longer cached: a replay takes 1.4 µs. So rows in place of the remaining objects (about 360 bytes a call on the I/O thread, and 440 on the decision thread) should gain
little, and would need the rules a second time for the rare paths. Waking a worker for reads is still 2.5%, and the probe's misses 8% of the I/O thread; only fewer files would cut those.
