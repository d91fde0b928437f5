# The feed reads the record store

## The problem

A total could not be explained. Records had only a key's hash, so nobody could list what a customer had paid for, or split it by model or user. Apps kept a second log, which need not agree with the invoice.

## The options

| Option | Verdict |
|---|---|
| A second journal for each range, in order of time | It would write every bill twice, and need its own splits, moves, repair, expiry and backup. |
| Read the Raft log | The log is cut after each image, so a reader that pauses would lose rows. |
| Keep the key's text and labels in its record, and scan the store | Chosen. The store already survives all of those. A prototype's record grew from 27 to 89 bytes, so a workspace must ask for it. |

The price is that rows come in no order. A cursor is a span of stored time and a position, which means the same before and after a split.

## What makes it exactly once

A span may be read only when nothing more can be stored in it. A claim's record is stored under the time of the claim, and not that of its verdict, so a leader waits for its pending claims.
The prototype lost 12,933 rows without that rule.

A verdict that is copied more than 10 s late is stored under the time of the copy, so that its key is remembered for the whole retention. Its row can therefore come after `complete_through` has passed its `decided_at`.
A fault run that killed every node saw one such refund, 13 s behind. The row still comes once, and its period is not `final` until the copy, which `LineItemsTest` checks.

We first took this for harmless, as a row that was made late. But a holder answers its caller before the copy commits, so the charge may have been acknowledged. That broke the promise of `complete_through`.
A commit that was a claim had the same gap after any lost copy, however short the outage, since it was always stored under the time of its copy.

| Option | Verdict |
|---|---|
| Always store the record under the claim's time | It brings back [an older bug](bugs/late-verdict-forgotten-at-once.md). |
| Answer an itemised claim only after its copy | It adds a commit to every scarce decision, and `complete_through` could still pass a charge's `decided_at`. |
| Store a second record, for the feed alone | It would go into a window that may be closed or expired. |
| Let `complete_through` wait | Chosen. |

A range remembers one number, which is the latest time under which it has stored a late row, and its children inherit it. A pass that ends no later than that gives its rows, but leaves `complete_through` where it was.
An itemised commit now keeps the time of its claim, and follows the same rule as a charge. A reader that starts behind such an outage sees `complete_through` move only once it has read past the outage.

The prototype also sealed the tables in memory, and read only files. That made readers cause small files, and set a floor of seconds on the lag. `PageScan` reads the tables in place instead.

## What the simulation found

- `adopt` gives a cluster a new id, which made every cursor a `conflict`. A cursor now carries the id from the founding.
- Two of 60 seeds gave a row twice from a restored cluster. We inferred that a repeated restore had stored the record again under a later time.
  A first pass now covers the whole restore, and drops a repeated id. Both seeds then passed.

On three real nodes, we killed `tallyhall feed` ten times, among splits and killed nodes. Its files had 11,204 rows with as many ids, which equalled the bills and added up to each invoice. A restored cluster gave the same rows.

## What it costs

These runs were on three cores of a crowded, shared machine, so they only show the rough size. Each was `hot-split --scale 0.1` on three nodes, about 9,800 decisions a second, in turn with and without 8 labels and a reader.

| | First pair | Second pair |
|---|---|---|
| CPU a decision, plain | 160 µs | 170 µs |
| Itemised, with the reader | 182 µs | 188 µs |
| Rows, none lost or repeated | 576,389 | 576,484 |
| Lag, mean and greatest | 0.85 s, 2.0 s | 0.77 s, 2.0 s |
| Rows a second, when one reader read them again | 410,000 | 511,000 |

At `d9b288e3`, three runs at `--scale 0.3` on 12 quiet cores of that machine each gave 1.7 million rows, with none lost or repeated.
One reader read them again at 725,000, 738,000 and 657,000 rows a second, and the greatest lags were 1.3, 1.3 and 2.0 s.

At full size the reader fell 23 s behind. Its pages were read in the lane of copies, which rests for up to 27 times its work on a busy node.
They now have a lane that never rests, and gives way only by its niceness. On four nodes, the greatest lag fell from 19.7 s to 1.9. [The page of 0.6.0](figures-of-0.6.md#what-features-cost) has the final figures.

## Limits that remain

- A pass wakes every range that it reads. A large fleet should use parts, and read less often.
- On a restored cluster, a reader's first pass must end within an hour.
- Usage by hour and day is kept in each holder's memory, so it tells only 256 combinations of labels apart, and 256 more values of each label.

## One label hid another

With 60 API keys and 5 models, a new model read `other`, even in a read by model alone.

| Option | Verdict |
|---|---|
| Allow more combinations | It only moves the edge. |
| When the table is full, drop the label with the most values | Which label that is changes as values arrive, so some work still loses its model. |
| Count such work under every subset of its labels | It is exact for any grouping, but takes up to 14 more cells for each bill. |
| Count such work under each label alone | Chosen. A read by one label is exact while that label has few values, and a workspace with few combinations pays nothing. |

`group=member` gave one row for all members. A label may have that name, which is the way to get such rows, so the read is refused only if no row has one.
