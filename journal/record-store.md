# The record store

## The problem

Exactly-once needs every key of the last day: 2.6 billion on a production server. Nearly every
look-up is for a key that is not there, and it happens on the decision thread. Records never change
and all expire by age. A split must not copy them.

## Build or borrow

Measured before the project began, on 100 million 40-byte records:

| Store | CPU a request, µs | Write amplification |
|---|---|---|
| RocksDB, leveled | 8.0 to 9.5 | 7.8 to 14.3 |
| RocksDB, universal | 6.7 to 7.4 | 5.1 to 8.4 |
| RocksDB, FIFO or a column family a window | 11.8 to 13.2 | 1.0 to 3.2 |
| A prototype of sorted files with filters, 8 windows | 1.2 to 2.0 | 3.7 |
| The same with 24 and 48 windows | 2.7 and 3.6 | 2.8 and 2.5 |

The goal for a whole decision on three replicas is 4 µs, so RocksDB was out. It also could not run
on the simulation's disk. The price is that crash recovery is ours. Eight windows a day keep the
filters few, and keep records at most three hours longer than needed.

## Decisions

**Records are 26 bytes, not 40.** The workspace is stored once for each run of its keys, the time is
three bytes within the window, and sorted neighbours share up to three bytes of key hash. One hot
workspace takes 24.8 bytes. A shorter hash would save more, but a collision would replay someone
else's answer.

**Filters are stored**, at 2.1 of those bytes. Rebuilding them would read 26 GB at each start of a
billion-record store; loading them took 2 to 5 s.

**A blocked Bloom filter** costs one cache line a file. An Xor filter has 60 times fewer false
positives, but was measured at 0.5 µs a key to build, and each record is rebuilt into several files.

**Merges run in steps, smallest first.** A whole window takes long to merge, and one lane serves all
merges; small files would pile up behind it and slow every look-up.

**Damage is a durable interval of positions.** A bad block loses only its own bounds. Look-ups there
are `unavailable` even when a record is found, since the lost one may be newer. Exports that overlap
it fail, so damage cannot spread. A whole import clears it, and so does expiry. Deleting the bad
file and saying nothing would turn one flipped bit into double charges.

**An export first flushes, then reads only files.** Reading tables too would need a second iterator
and pinned tables, to save one small file per snapshot.

## Bottlenecks, in the order met

The machine was shared and often overloaded, so single timings varied by half; the profiles were
more use than the totals.

1. **Merging.** Four files at a time cost about 100 ns for each record and pass, and the kernel's
   page cache added to each pass. Eight at a time removes a third of the passes. It adds filters to
   probe, but only the leader probes, while three replicas merge.
2. **Choosing the next row.** The first merge used a binary heap. A branch-free scan of all cursors,
   meant to beat its mispredictions, *gained nothing measurable*: it made one long chain of
   dependent instructions. A branch-free tournament took that method from about 90 to 57 ns a record
   over a whole fill, though the second fill was half as large and so made somewhat fewer passes.
3. **Sealing** missed the cache once a record, on the payload. Touching a batch of payloads first cut
   the sealing thread's own code from about 155 to 105 ns. Table inserts and filter building use the
   same trick.
4. **Page walks.** With a billion records a new key took 1.3 to 1.6 µs of the decision thread. We had
   guessed that the misses would overlap and cost little more than one. A C loop of parallel random
   loads over 2 GiB showed why not:

   | Loads at once | 1 | 8 | 16 | 32 |
   |---|---|---|---|---|
   | 4 KiB pages, ns | 511 | 581 | 794 | 1,254 |
   | Huge pages, ns | 323 | 370 | 422 | 473 |

   Filters now ask for huge pages. With that, a first pass that tests three bits instead of one, and
   warming the lines of 32 requests together, the decision thread takes 0.55 to 0.9 µs. An earlier
   try of huge pages at 100 million records had shown only 15%, and nearly put us off them.
5. **Resends read the disk.** At 800,000 a second a table fills in a third of a second, so the 5% of
   requests resent within 2 s cost 11 µs each, much of it in waking threads. Filed tables now stay
   in memory for 2 s and are searched only after a filter says yes. This relies on two different
   records for a key being at least an hour apart, which the retention guarantees.
6. **Stalls that were not ours.** Two soaks showed stalls of 11 to 27 ms in the same stretches, and
   none in others with the same merges and expiry. Safepoints were short, bar one. A fixed heap,
   touched in advance, removed them.

## The target that is missed

A new key in a billion-record store should cost at most 1.5 times one in an empty store. It costs
2.5 to 3.6 times ([figures](../docs/sizing.md)): 0.7 to 1.2 µs more, on the leader only. The causes
are a cache miss for each of 20 or more filters, the 0.8% of keys that pass a filter and read a cold
disk, and, in the slowest round, a larger merge than an empty store ever reaches. Not tried:

- More bits. By calculation, the 19 that the memory target allows would halve the reads, and still
  miss.
- One filter for all past windows. It would make eight probes one, and cut false positives as much,
  but it must be sized in advance and cannot forget a window.

## Bugs and tests

- Jazzer forged a valid header checksum within 4 million inputs, and showed that a file with the
  wrong magic was reported as having a newer version, which stops a node instead of counting as
  damage. A later run of 36 million inputs over 83 decoders found nothing more.
- A lost manifest was recorded as damage without an end, so positions that the node no longer held
  would have stayed damaged for ever. Found by rereading; it is now dated and expires.

The crash tests passed at their first run, so we checked that they can fail: eight steps were
removed or reordered, one at a time (three file syncs, four folder syncs, and deleting merged files
before the manifest is saved). Each was caught; the folder sync on reading was given a test of its
own for this.
