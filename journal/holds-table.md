# The table for holds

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
