# Rebuilding, restoring and expiring records faster

[Closed files](closed-files.md) and the [direct restore](direct-restore.md) left several targets missed or unmeasured. This page follows each to its bottleneck.
The trials ran on 12 cores of a busy 32-core VM, once each unless more figures are given, so only their large differences count. [The results](#results) are from a VM of their own.

## Rebuilding a node

Three nodes had 120 million keys and took 30,000 new ones a second. The rate runs from the start of the empty node's JVM, and no byte flows in the first 3 s.
The usual second's p99 was 5 to 10 ms.

| Change, on top of those kept above it | MB/s | The median second's p99, ms | The worst second's | Kept |
|---|--:|--:|--:|---|
| None | 152 | 16 | 39 | |
| Senders do not rest | 217, 191 | 24, 21 | 52, 183 | While cores are idle |
| The new node takes no leads | 194 | 16 | 29 | Yes |
| It syncs every 128 KB, 2 MB, 4 MB or 8 MB, and not every 512 KB | 209, 224, 238, 210 | 14, 16, 14, 18 | 97, 39, 25, 82 | 2 MB |
| Four ranges arrive at once, and not three | 251, 212, 242 | 27, 17, 16 | 63, 78, 40 | Yes |
| 32 chunks in flight, and not 16 | 245, 250, 241 | 35, 19, 17 | 93, 78, 24 | No |

The worst seconds leave out the one in which the node was killed.

**The rests were the bottleneck.** [They go by](background-work.md) the decision thread's busy time. But a node with idle cores takes many small turns, so at a small part of its peak that thread was 55% busy.
A sender then rested thirteen times as long as it worked. Exports now rest only when `Beat` says that the cores are not idle. Backups gain the same.

**The waits were not cured.** Three guesses were wrong or partial:

- The shared disk. With the new node's folder in memory, the survivors' syncs were as quick as ever, and the p99 still doubled.
- The survivors lead half as much again. With the third node simply down, the p99 did not move.
- The sync size. See the table.

What does change is that a survivor's turns fall from 1,500 a second to about 750, and it collects garbage once a second instead of once in ten.
A chunk is copied about six times on its way out, three of them on the decision thread. Two new arrays there took 5% of that thread and are gone; that was not timed by itself.
Sending a closed file from the page cache on a socket of its own would remove the rest, and is not built.

## Restoring

With 120 million keys and three nodes, a profile gave these costs.

| Cost | Change |
|---|---|
| A node decoded and encoded each key to sift it, and again to write it | One pass does both |
| It wrote an open file, and then rewrote that as a closed one | It writes closed files at once, of a million keys each, since their hashes wait in the heap |
| The command made objects of whole files, to size the ranges and to find late bindings | It samples for the sizes, and skips by time for the bindings |
| One thread collected the garbage of all streams, and the HTTP client wrote 16 KB at a time | The parallel collector, and 128 KB |
| The last 4 s ran at half the rate, on a few large pieces | The largest go first, and twice as many at once |

The first four together took the restore from 24.5 to 19.8 s. The nodes' CPU fell from 131 to 106 s, with no merges left to come, and a node's index at the end from 334 to 186 MB. They were not timed apart.

A node still spends about 130 ns on a key: 50 for the ribbon, 30 to check the record and 50 to read and write it. Its sockets, collector and compiler take as much again in so short a run.
Shipping finished files would spare the nodes most of that, but would move the ribbon into the one command.

## A backup's fixed seconds

A run with nothing new took 2.7 to 4.1 s. About 1 s is the start of the JVM and the command line. Most of the rest is some eight calls for each of 40 ranges, in cold code: nearly half of the command's CPU is its compiler.
No timer or poll is in it. The collector and the buffers above took a whole backup of 2.9 GB from 9.5 to 8.2 s.

## Expiry

On a VM of its own, the worst second's p99 was 41, 23 and 58 ms while 8 GB expired. A small program then synced a log while 100 MB files were freed, on ext4 with `discard`.

| How they were freed, at 256 MB/s | Syncs over 5 ms, for twelve files |
|---|--:|
| Nothing was freed | 0, 0 |
| Unlinked whole | 12, 12 or more |
| Truncated by 20 MB | 9 |
| **Truncated by 4 MB** | 4, 1 |

A file with a second hard link is not truncated, since it is part of somebody's copy.

## A decision at 35 days

The CPU of a call was 1.37, 1.36 and 1.40 times an empty store's. Nearly all of the difference is the I/O thread's wait for memory in 17 filters, about 280 ns each.

| Trial | ns a filter in a loop, with sleeps between batches of 8 | The ratio, with 200 million keys |
|---|--:|--:|
| As it was | 272 | 1.32 |
| Each dependent load has a loop of its own, so that the misses overlap | 147 | 1.39 |
| And the first four columns of all groups lie together | 108 | 1.33 |

The loop's gain did not show in a node. There one miss took about 800 ns, which suggests page walks through the hypervisor's tables that the loop keeps warm. That is not proven.
The next step would be to lay the same shard of all a range's filters on one page, which ties every file's memory to its neighbours'. It is not built.

## A flood of old resends

One node on four cores took 30,000 new keys a second, while another client resent old keys of the same workspaces. The disk gave about 50,000 reads a second.

| The flood | New keys' p50, ms | Their p99 by second, ms |
|---|--:|--:|
| None | 1.3 | 3 to 5 |
| 40,000 a second, all served | | 4.8 in the median second |
| All that the disk gives, with 2,000 open | 4 | 9 to 18 |
| The same with 30,000 open | 3 | 22 to 34 |

Release 0.5.0 had a p99 of 1 s at 40,000. Beyond the disk's rate new keys are still slowed. Fewer reads at once did not help.
With over 8,192 waiting, resends are refused and come back in bursts. Cutting that connection's window would stop this, but would starve the other workspaces of a shared client or a gateway, so it was not built.

The first trial sent both kinds from one client with 300,000 calls open. It showed waits of 11 s, which were that client's own queue.

## Results

These are of `8d0509dc`, with four cores a node and one shared disk. **To save time several cases ran at once, which spoiled some of them.**

| | Result | Wanted | Beside it ran |
|---|---|---|---|
| Rebuilding a node of 200 million keys, MB/s | 243, 304, 277 | 250 | Three other nodes, and a copy of 8 GB |
| The median second's p99 meanwhile, over that before | 5.2, 2.5, 2.2 | 2 | The same |
| The worst second's p99 while 324 million keys expire, ms | 8.7, 12.0, 13.5; 7 just before | 20 | Little by then |
| A backup of 3.9 GB at 30,000 decisions a second, MB/s | 142, 157, 149 | 300 | The nodes' own first merges, and the making of five other stores |
| The median second's p99 meanwhile, over that before | 5.6, 4.1, 2.4 | | The same |
| A restore of 170 million keys into three nodes, million a second | 5.6, 7.0 | 9 | The making of other stores, partly on the same cores |
| Into six | 5.2, 7.0 | 18 | The same. Time ran out before the third runs |

So the rebuild's waits, the backup under load and the restore miss their targets, and a restore still does not grow with the nodes. It wrote 390 to 520 MB/s where the disk alone wrote 940 to 2,450.
They were [timed alone](#each-job-alone) later.

Two more were measured on earlier commits. A full cluster that was doubled took 1.94, 1.88 and 1.96 times the keys.
On the 12 shared cores, six nodes led a split of 170 million keys after 6.3, 5.2 and 5.1 s.

The 35-day ratio was to be measured again, and failed. Its generators had one core each, and most fell 15 s behind. The store had also been stopped before its merges were done.
**One of those runs counted some answers as wrong, and that is not traced.** The generator counts every final answer but `allowed` as wrong, and did not print which it got.
The guess is `voided`, for calls that their client had given up.
The generator now prints its first wrong answer. Two more runs with 630 million keys at `484a4ebb`, one of them with one core for the generator, had none, and neither fell behind.
Nor had two with 40 million keys, in one of which we paused the generator twice for 10 s.

## Provoking the "wrong" answers

We built `8d0509dc` again, made its generator name every answer that it counted, and gave it 20 or 40 million keys over 35 days.

| Trial | Counted as wrong |
|---|---|
| The node was killed four times before its merges, and 937,000 old keys were resent | None |
| It was killed three times amid them, and 326,000 were resent | None |
| The generator ran for a half, a third or a tenth of the time, or was paused for about 11 s, in five runs | None, though it fell up to 43 s behind |
| **The node was paused for 11 s** | **13 new keys, all `voided`** |

A call that times out after 10 s is resent finish-only by the client, and `voided` is then the right answer if the first attempt never counted. A look-up and a plain resend found all 13 voided.
So that count was wrong in itself. The generator now counts such a call as given up, and resends its key to see that it stays closed.

That is the likely cause, and not a proven one: the first run's answers are gone, and a starved generator alone voided nothing here, nor in four more runs of today's build.

## Each job alone

Profiles found four more costs, which were not timed apart.

| Cost | Change |
|---|---|
| A restore decoded each key twice and encoded it again, though most chunks overlap no other | Those are outlined in one pass, and go on as they are |
| Its command allocated twelve times the backup, and stood still for 2 to 3 s of collection in 15 | Pages have their exact size, and the HTTP client streams them |
| Each look at a chunk's header copied its block, and a node copied a request's body four times | `ByteSlice`, and two copies |
| A copy's sender made four arrays of each block | Two |

The command's CPU for 100 million keys fell from 58 and 52 s to 41 and 38, before the second change. Then old and new ran in turn on a 32-core VM with nothing beside them and all merges done:
`bench/size/run rebuild --keys 200e6 --cores 4` and `backup --keys 170e6 --cores 4 --nodes 3 6`, on stores that were made once. **There was no time for three runs of each.**

| | Before | After | Wanted |
|---|---|---|---|
| A rebuild, MB/s | 338 | 345, 339 | 250 |
| The median second's p99 meanwhile and before, ms | 18.8 and 7.1 | 17.7 and 6.8, 11.6 and 5.4 | Twice |
| A sender's collections, and its workers' CPU in s | 15, 2.6 | 10, 1.6; 10, 1.4 | |
| A backup at 30,000 decisions a second, MB/s | 306 | 348, 359 | 300 |
| A restore into three nodes, million keys a second | 5.9 | 6.0 | 9 |
| Into six | 6.8 | 8.0 | 18 |
| The restoring command's CPU, s | 97, 81 | 64, 75 | |

**The backup's earlier miss was mostly its neighbours'.** It now reads about 630 MB/s between its first four seconds and its last.

**The rebuild's waits still miss.** With the new node's folder in memory they were 12.7 and 5.3 ms, so its writes are not the cause. The median wait rises from 1.5 to 4.5 ms too, which rare collections cannot explain.
`Beat` may begin to pace the senders' turns; that is not checked.

**The restore still misses, and for most of a run CPU is not its limit.** No key flows for 4 to 8 s. Then three nodes wrote 1,050 MB/s and six 1,380, which is 14 and 19 million keys a second.
But in all four runs, after 5 to 9 GB, the rate fell to 300 to 500 MB/s. It stayed there for 9 to 14 s in three of them, and for 1 s in the fastest. That is why more nodes gain so little.

It is not the rests, since a node is not ready during a restore and takes none. We suspect that VM's disk, which had only ever been timed on one gigabyte. The disk of another VM took 12.5 GB at 2,330 MB/s, so this is not shown.
`bench/size` now times the disk on as many bytes as the job wrote, and its next run will tell.

**The ratio at 35 days was not measured again.** In a profile with 200 million keys, the filters had 19% of a node's samples and the reads that they let through 7%.
A third of the ribbons' share comes after the prefetch, probably from the later columns that about one filter needs for each key. Prefetching those too is the next step.
