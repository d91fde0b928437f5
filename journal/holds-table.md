# The table for holds

Holds lie in sorted segments of about 700, whose rows are reused in place. The first part says why segments were chosen, and
[the second](#a-cheaper-apply) why they were kept and what changed in them. In a large table they [have since grown](rows.md#segments-that-grow).

## The problem

At 125,000 decisions a second of `one-range.json`, finding, adding and removing holds was about half of a follower's apply. Holds lay
in sorted pages of up to 64, each hold an array of its own. Reaching one took a search through 18,000 pages and five dependent cache
misses. After each checkpoint every page was copied, and the collector marked and moved every hold.

The table must also be frozen for a checkpoint, cut by a split and listed in order, all without a long pause.

## The rivals

| Table | Design |
|---|---|
| Pages | As above |
| Flat | One hash index over a slab of 128-byte rows, whose pages are copied after a freeze |
| Segments | Sorted segments of about 700 holds. Each is an append-only log with its own hash index, rewritten when full |
| Large segments | The same with about 7,000, so that the segments' headers stay in the cache |

`HoldTables` keeps 800,000 holds, opens one and ends a random one, and allocates between batches so that the table leaves the cache
as it does in a node. It is in `experiments/hold-tables.patch`; `large-segments.patch` makes the fourth table. Run
`io.tallyhall.ledger.table.HoldTables pages|flat|segments 800000` with the node's JVM options and `-Xms2g -Xmx2g -XX:+AlwaysPreTouch`.

These are single runs in turn on a busy 32-core VM, where the same run could vary twofold.

| Table | A hold, opened and ended, ns | Extra work after a freeze, ms | A page of 1,000, ms | A 32-way split, ms |
|---|--:|--:|--:|--:|
| Pages | 3,165 | 254 | 1.3 | 14.7 |
| Flat | 527 | 23 | 41.5 | 252 |
| **Segments** | 1,198 | Below the noise | 0.5 | 2.4 |
| Large segments | 939 | Below the noise | 1.7 | 16.9 |

A first round without the allocation, on a quieter machine, gave 856, 421 and 621 ns for the first three, and splits of 5.4, 158 and 1.3 ms.
All take 160 to 182 bytes a hold.

## The choice

Segments. The flat table is twice as fast, but a split would stop the range for 150 ms or more, and the split's second is the figure that matters most.
One flat table shared by all of a node's ranges would split for nothing. It was not built: every freeze, listing and dropped replica
would read all of the node's holds, and each range would still need its own size and due times.

## Wrong guesses

- We expected large segments to come close to the flat table. They gained a fifth, and made splits seven times as slow.
- Huge pages for the heap, under the parallel collector, gained only 12% for large segments and 28% for the flat table.
- Loading each segment's tail ahead of an append gained nothing that stood out from the noise.
- The memory guard first counted the segments' arrays. A workspace at its share then stayed refused after releasing holds, until a whole
  segment shrank. It now counts 1.75 times the live bytes; a log is at most twice its live bytes.

## A cheaper apply

A hot range's threads were still too full on four cores, and apply was about a third of a follower's. The plan was a flat table that
splits lazily, and rules that read bytes with no object for a command. We measured the ceiling of each first, and built neither.

`experiments/ApplyHarness.java` made the figures, on a shared 32-core VM with a load of 30 to 70. Rivals took turns of 200 entries,
since the same build varied twofold from one minute to the next. So compare only within a row. *Cold* means 100,000 decisions a second
and 160,000 holds, with a sleep and 2 MiB of evictions between entries. That comes nearest to a node: 620 to 660 ns a command there.

### The limit

Apply waits for memory. Opening and ending a hold must miss the cache about five times: an index slot each, and the row's two or three
lines once. Segments take about nine lines for each of the two steps, most of them for the directory and for headers.
Without prefetching, a cold command took 890 ns against 562. Faster varints gained nothing.

At first the table was 48% of apply, the rules 25%, storing records 15% and decoding 10%. A seventh of the table's part went to
rewriting full segments, and as much to a bitmap of live rows that no prefetch reached.

### What changed

| Change | Before, ns a command | After |
|---|--:|--:|
| A new hold takes the row vacated last; no bitmap; that row is prefetched. 620,000 holds | 354; 370 | 267; 278 |
| `HoldTerms`, no `Excess` for a commit within its hold, and `FloorCache`, measured together | 278 | 239 |
| Tables of two segments or less are prefetched too. Cold, 1,650 holds | 423 | 373 |
| A block is loaded before the sweeper walks it: the sweep alone | 27 | 21 |
| `Holds.hasOverdue` remembers its answer: each call while the sweeper is behind, 160,000 holds | 8,600 to 14,700 | 100 to 260 |
| ...800,000 holds | 42,000 to 63,000 | 100 to 480 |

The last was a cliff that no profile showed. Every call asks whether its workspace has an overdue hold. Once the sweeper was 250 ms
behind, each visited all the segments, just when the leader had no time. We found it by reading, and saw it only in the harness.

Reusing rows needs to know when a checkpoint has finished with them. So an image is now encoded once, and each segment counts its
unread views. While there is one, vacated rows rest and the first change copies the index. An image that is never encoded costs one rewrite of
each segment. The planted bugs `row-is-reused-under-a-checkpoint` and `checkpoint-shares-the-index` break those two rules; 2 and 19 of 200 seeds caught them.

In all, against `19f2f6a`, three runs each, with equal digests of images and records:

| | Before | After |
|---|--:|--:|
| A follower's command, cold, ns | 825; 973; 758 | 620; 757; 559 |
| A leader's look-up and apply, 800,000 holds, ns | 816; 766; 872 | 561; 513; 593 |
| Bytes allocated for a follower's command | 425 | 259 |
| The sweeper, 800,000 holds, ns a command | 11 to 14 | 17 to 19 |
| A 32-way split with compiled code, 160,000 holds, ms | 2.3 to 2.8 | 3.4 to 3.6 |
| ...800,000 holds | 2.2 to 4.0 | 4.0 to 5.0 |
| The process's first split, either size, ms | 12.5 to 17 | 13.6 to 19 |
| A page of 1,000 holds, ms | 0.18 to 0.26 | 0.19 to 0.26 |
| Freezing 800,000 holds, ms | 0.7 to 0.9 | 0.4 |
| Encoding them, on a worker, ms | 120 to 183 | 111 to 144 |
| Heap for a hold, of 182 bytes counted | 170 to 183 | 157 to 170 |

An empty table has a few more small objects, about 200 bytes by their fields.

### What was not built

| Rival | Patch | Segments, cold ns | The rival | Its price |
|---|---|--:|--:|---|
| Flat, with no growth, freeze, sweep or split | `flat-table-ceiling` | 451; 524 | 322; 378 | Only a ceiling |
| One segment for all: flat, with every feature | `segments-of-any-size` | 524; 723 | 465; 621 | A page 47 ms, a split 294 ms |
| Segments of 3,200 KiB | The same | 524 | 507 | A page 3.9 ms, a split 69 ms |
| Segments of 800 KiB | The same | 524 | 519 | A split 24 ms against 14 |
| The index in the rows' array | `index-beside-rows` | 451 | 452 | |
| Apply from bytes, with no commands and no general rules | `apply-from-bytes-ceiling` | 579 | 492 | Only a ceiling |
| Varints without a loop | `branchless-varints` | 566 | 595 | |
| A follower applies 4, 8 or 20 entries at once | The harness's `every` | 476 | 403; 393; 368 | Longer turns now and then |

**A flat table** would save 11 to 29% of a follower's apply, which is 4 to 11% of its thread. On a leader with 620,000 holds it would save 21 to 43%
of the ledger's time, which is 6 to 12% of the thread. It gains little once the range is split. To split without a pause, its heirs would search two tables and move rows in the seconds that
matter most. Each page of a listing would read every hold, and due times and sizes would need keeping by workspace.
It is the largest gain left here, should one unsplit range have to go faster.

**Rules over bytes** would save less than the ceiling's 15%, since that also leaves out the checks of limits, periods and claims. Allocating 190 more
bytes for each command cost only 6%. That does not pay for mutable views in the ledger's rules.
Version 1's rule for commits lies in `Excess`, which a commit within its hold no longer reaches.

### Wrong guesses

- We took the objects for the problem. They are a tenth of it.
- We expected segments of 800 KiB to come close to the flat table. They gained 11% for a leader with 620,000 holds, and nothing for a follower.
  The trial prefetched only one vacant row a segment, which cost the largest segments about 4%.
- Smaller blocks did not make the sweep cheaper: its time goes to reaching a block, not to reading it.
- Rested rows were first woken only by a change. With a freeze before each change they never woke, which `SegmentedTableTest` found.
- Sorting from the index made a checkpoint a third slower, until the rows were loaded first.
