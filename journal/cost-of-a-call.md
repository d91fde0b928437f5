# The cost of a call on a hot leader

We set out to halve the hot leader's time for a call, by carrying calls as columns. **That was missed: the leader's decision thread is about 5% cheaper.** The work found three other things instead.
Followers wasted a third of their time on a stale bound, a scrape made 19 MB of garbage, and a range's backlog never reached the credit.

Unless stated, figures are from a 32-core Intel VM at a load of 30 to 60. *Real servers* are [the 24 of four cores](rig-of-0.8.md) under `brief-slice.json`.

## Where the time goes

The unsplit leader takes 130,000 attempts a second, with 65,000 holds open. On a real server its decision thread ran for 38%, which is 2.9 µs an attempt. These are its shares, from 1,150 samples of `feb768a37`.

| Share | What |
|--:|---|
| 17% | The table of holds, once to start a call and once to apply it |
| 14% | The attempt's objects, on their way in and out, and the keys in flight |
| 10% | Resends: finding their records, and waking a reader |
| 11% | The rules, and writing and reading commands |
| 15% | The peers' sockets and Raft |
| 6% | Timers |

The rest is spread over dispatch, records and sleeping. Of all 24 decision threads' samples, 26% were in the kernel and 9% in native code, and only 7% in code that was not yet fully compiled.
Placement took 2% and the peers' JSON about 1%, so we left both on that thread. An I/O thread spent 58 to 67% in the kernel and in native code such as TLS.

**The limit is memory.** On our VM a dependent load took 65 ns within 1 MiB, 133 within 4 MiB and 206 within 64 MiB. Three adjacent lines took 15 to 47 ns when they overlapped with other loads.
By our count a call touches about 25 lines. That is 0.4 µs if all overlap, and 3 µs if none does. Each turn also begins with its code out of the cache.

## A follower's stale bound

Each command asks whether its workspace has an overdue hold. A bound on the soonest expiry makes that one comparison, but only the leader's sweeper renewed the bound.
So from one hold's lifetime on, each command on a follower searched all hundred segments, and allocated for each. No short run shows it, since the hot holds last 20 s.

Now whoever finds the bound passed renews it, at most once for each millisecond. The search had been 32% of a follower's decision thread, and 800 of the 1,270 bytes that it allocated for a call.

| Three nodes on seven quiet cores, unsplit, with TLS; % of a core | `feb768a37`, two runs | `14ea851d5`, one run between them |
|---|--:|--:|
| A follower's decision thread | 44; 47 | 31 |
| The leader's decision thread | 66; 68 | 62 |
| The leader's I/O threads | 82; 86 | 84 |

The later commit also has other changes to the turn, and to the threads' cores.

## Each step

`experiments/CallHarness.java` ran the builds of each block in one JVM, once. Copies of one build differ by up to 3%. Times are the decision thread's, in ns a call, and each row adds to the one above.

| Build | Time | Bytes allocated there |
|---|--:|--:|
| Before, run first and last | 3,965; 3,855 | 720 |
| The attempt keeps its own place among the open calls, with no wrapper | 3,851 | 630 |
| One guard for a loop over calls, and no command object for an admission | 3,765 | 510 |
| A charge's row outlasts a plain reserve or commit | 3,704 | 490 |
| Segments of 384 KiB | 3,485 | 490 |

| Build | Time | Bytes allocated there |
|---|--:|--:|
| Before, run first and last | 4,118; 4,045 | 725 |
| The first three steps, and batches' columns are used again | 4,056 | 381 |
| A new attempt's lines are taken for writing together | 3,934 | 391 |

| Build, at 130 calls a turn | Time | Bytes allocated there |
|---|--:|--:|
| Before | 4,386 | 733 |
| All but the segments, run twice | 4,326; 4,315 | 397 |
| **Segments of a 24th of the table,** run twice | 4,199; 4,085 | 397 |

So removing half of the garbage gained 1 to 5% of the time, as [rows](rows.md#wrong-guesses) had warned. Larger segments gained about as much, since reaching a segment no longer misses the cache.
Their price is the cut: 31 cuts of 65,000 holds take 7.5 to 9.5 ms, where they took 2.7. We had refused that before. A hot range is now cut a slice at a time, so it pays 0.25 ms at once.

## Garbage

Garbage matters for the tail more than for CPU, since [each collection holds the decision thread up](call-trace.md). After the first round a real server made 58 MB a second, where it had made about 100.
The second round removed sources of about 12 MB more, and its total was not measured.

| Source | Before | What changed |
|---|--:|---|
| A scrape of `/metrics` | 19 MB | On a virtual thread the JDK's `BufferedWriter` starts small and grows by one word at a time. A scrape now has a platform thread. Writing one metric at a time had left 6.6 MB. |
| The threads' times, in each scrape | 1.9 MB | Their files are read into 128 bytes. |
| Tables of recent records | Up to 56 bytes a record | Tidying dropped the tables that the next spare could have used. |
| A request | 128 bytes | The fields that few calls have are shared (`RareFields`), which leaves 80. |
| A workspace's name, among thousands | A new one for most calls | A thread's table of names grows from 16 to 2,048 as it misses, and its tag covers the whole name. Not timed. |
| Readers, lambdas, lists of answers and the frames' lengths | About 200 bytes a call | They are used again, or not made. |

On the hot leader a call still made about 1,300 bytes after the first round. The largest parts are the attempt, its request and key, the costs, and the copies of an entry on its way to the peers.

## The backlog and the credit

The wrapper that kept an open call did not pass on how long the call had waited in a range's backlog. So `Credit` took that wait for the time of a decision, though its own tests, which have no wrapper, did not.
It now sees the wait as a queue, as designed. We did not measure that change alone.

## What lost

| Trial | Gain | Why it was not kept |
|---|---|---|
| The JVM's default inlining | 12 to 15% in the harness. On every other real server, 8 to 10% of the decision thread's Java time and 5 to 7% of the I/O threads' | The compilers took 1.8 to 2.6 times as much, which is more than it saved in the first minute. |
| Forced inlining of about 70 methods on the call's path | 3%, within the noise | The list would go stale. |
| Huge pages for the heap (`experiments/collapse-pages.py`) | 11 to 12% in the harness, and about 11% of Java time on eight real servers | Collapsing 2 GB took 8 to 13 s, and about 10 ms for each page, during which a thread that touches it may wait. We did not try `shmem_enabled`, which needs an operator. |
| Huge pages for the code | 2 to 10% in the harness, and none on eight real servers | |
| The parallel collector on huge pages | 26% in the harness | [Its pauses](collector-and-transport.md). |

Java time on real servers is taken relative to each thread's time in the kernel and native code, since the machines differ by a factor of two.

## Wrong guesses

- **That the wrapper's cache miss could simply go.** Without it the decision thread writes to the I/O thread's object, and waited as long for that line. Opening and answering were 6% of a real leader's thread, until the writes were made together.
- **That a row could outlast a hold with no other change.** A charge on a second meter then made a second row, and an edit ended only the first, so replicas could differ. `ChargeRowsTest` found it once it had holds.
- **That real servers run cold code in the interpreter.** They do not; see above.

## The peak

An earlier profile of 40,000 workspaces at 2.0 million a second gave 9.2 µs a decision, against a floor of about 2.5. Its plan, whose savings were estimates, was this:

| Step | Then, µs | Saving, µs |
|---|--:|--:|
| Columns of primitives from the frame to the answer | 2.5 | 1.3 to 1.8 |
| Sort and merge records as fixed columns | 1.7 | 0.6 |
| One filter for all of a lane's young files | 0.9 | 0.5 |
| Apply an entry column by column | 1.2 | 0.5 |
| Hash each name once for a frame | 0.5 | 0.2 |

**Only the last was built, as the table of names.** The steps above suggest that the first saves far less than estimated, so we did not give up the shared path for it. A true ring of primitives was not tried again.

These are closed loops of `yardstick --systems TALLYHALL --connections 8 --seconds 5`, with three nodes on a 32-core EPYC VM. Cells give thousands of decisions a second, and µs of CPU for each.

| Build | The host took, core-seconds a run | One limit | 40,000 workspaces |
|---|--:|---|---|
| 0.7.0, in turn with the next | 214 to 429 | 513, 14.7; 720, 10.2; 1,097, 8.9 | 714, 8.2; 523, 14.7; 1,186, 10.1 |
| `14ea851d5` | 263 to 522 | 1,711, 9.1; 695, 12.2; 1,542, 8.4 | 758, 9.5; 963, 12.1; 1,796, 8.7 |
| `14ea851d5` alone, ten minutes earlier | 28 to 47 | 1,748, 9.8; 2,113, 7.7; 1,879, 8.3 | 1,478, 8.1; 1,601, 10.2; 1,548, 10.0 |

**No gain of 1.6 times is shown.** The host robbed the paired runs, each build had its own driver, and the CPU for a decision is no lower than 0.7.0's published 6.8 to 8.2 µs. The peak was not run for ten minutes, or beside a day's filters.

## Subjects

With 200,000 subjects and keys that do not lie with them, a charge took the harness's decision thread 5.3 µs, against 1.4 to 1.6 for a plain one. It is two look-ups, two commands, two records and a row.
Loading the second position ahead, and ending the binding's step without its attempt, gained 7%. **The goal of 1.5 times is missed.** Keys that lie with their subjects skip the binding; they were not timed.

## What stands in the way

No method but the loads ahead has 3% of the thread. Huge pages and full inlining are the largest gains that we measured, and both cost a starting node seconds of a core.
A node that began with huge pages and compiled code would have both. The client's router was read but not changed.
