# Closed files

## The problem

A study of release 0.5.0 at real size, with one run of each case on four shared cores, found four faults in the [record store](record-store.md):

| Case | Result | Cause |
|---|---|---|
| 630 million keys over 35 days | A decision cost 3.5 times the CPU, and 18% of new keys read the disk | 281 filters were probed, one for each three hours |
| A node returned empty | 65 MB/s, and it wrote 3.4 times what it got. At 35 days it reached 2,912 files | A cap of 64 MB/s; each range's rows were merged with all the others' |
| A node joined | The others freed nothing | Files were shared by all ranges |
| Two replicas had a flipped bit each | The third could not be rebuilt | Nothing looked for rot, and only a wholly sound replica could send |

## The floor

A filter that passes one stranger in 2^r needs r bits a key. A key that meets n filters reads the disk n / 2^r of the time. For 0.8% at 1.6 bytes, of which the block index takes 0.1,
r is at most 11 and n at most 16. So neither a better filter nor longer windows would do alone.

A copy needs one read, one write and a checksum on each side, and no decoding.

## The filter

`experiments/FilterRivals.java`, 4 million keys, the last two of three rounds on a crowded machine:

| Filter | Bits a key | Strangers passed | Building, ns a key |
|---|--:|--:|--:|
| Blocked Bloom, as before | 17.00 | 0.065% | 95, 101 |
| FastFilter 1.0.2, `XorFuse8` | 9.10 | 0.394% | 221, 204 |
| FastFilter 1.0.2, `Xor16` | 19.68 | 0.0016% | 329, 277 |
| **Ribbon of 11 columns** | 11.57 | 0.050% | 81, 45 |

The Bloom filter's time is too high here, since the store gives it small batches whose cache misses overlap.

The library lost on its sizes. Sixteen filters of 8 bits would send 6% of new keys to the disk, and 16 bits take more memory than before. That release has no ribbon and no binary fuse, and keeps its tables in the heap.
So the ribbon is ours, after Dillinger and Walzer. Its keys are divided into shards of 2,048 to 4,096. A shard is solved within the cache and needs only 5% of spare rows.
One that has no solution grows by 64 rows, and its size is its seed, so nothing else is stored. Building is deterministic, which makes replicas' files equal.

Open files keep the Bloom filter, which needs no list of its keys and has one cache line a probe.

## Longer windows

| Option | Why or why not |
|---|---|
| **Rewrite old windows into longer ones** | Two more writes of each record at 35 days. Records outstay the retention by up to an eighth, as they already did at 24 hours |
| Leave the files, and build one filter that names a key's window | No rewriting, but naming one of 32 windows takes five more bits, which is 2.2 bytes a key again. Not built |

A reader by time pays for the choice: three hours of a four-day file cost as much as all of it. So a window waits a quarter of its length before it is joined, and a backup's scan takes all its three-hour parts in one pass.

Merges used to keep only a key's newest record. In a longer window that would make a replica's tallies depend on when it had merged, so a file keeps one record for each three hours.

## Resuming a copy

| Option | Why or why not |
|---|---|
| The taker remembers an entry, a time and a position through which it has all | Works with any sender. But it is a claim about the log, which restarts, damage and rival histories would each have to withdraw. Not built |
| **The taker names the files that it has** | A name is a hash of content, so it stays true whatever happens. Senders share only their closed files, and only those that they cut alike |

The first test of it resent everything, because the leader had picked the other follower, whose open files differed. It now asks the last source first.
A taker also leaves the files of an unfinished copy unmerged, since a merge would lose their names.

One range still comes from one sender. Both survivors send at once because each sends other ranges.

## Freeing

Records used to be only ever added, and recovery relied on that: a damaged log may bring back a replica that had left, which would then take its freed keys for new ones.
Waiting until the removal is durable does not help, since the log can be damaged later. So the manifest lists what was freed, and that turns into a loss as soon as a replica claims it.

A full node must be able to free room. So rewriting a shared file may use three quarters of the disk's reserve, and may pass the bound on index memory by the filter that it writes.

## Mending

A loss now has times as well as bounds, so that two replicas' losses seldom overlap and a mend fetches about one block.

The scrub first made recovery slower. On a disk with rot in every file it found one more file each second, and each finding makes the snapshots under way begin again.
`LyingDiskTest` caught that. Reading the rest of the damaged file at once did not cure it. Hurrying through the whole store did.

## What the new timing exposed

- A far follower that its leader had given up on could displace the leader's own snapshot with a late offer, every 3.15 s for ever. A follower's offer no longer displaces a leader's that is under way.
- `HotLeaderTest` failed in one of its three seeds. Over 40 seeds it failed in 7 before the change and 6 after. We first blamed the test, after a control that had left the stall in by mistake.
  In truth a leader is overloaded for some seconds after a stall, and then gave its hot range to a follower that seemed 15% quicker. That much now counts as drift.
  The other five seeds still moved it. In the three that were traced, the follower's price was a quarter lower. [None of the 40 does now](bugs/stall-raises-the-price.md).

## Results

[Later work](records-at-size.md) has newer figures.

### On a quiet machine

`experiments/closed-files.sh` ran `b83fcb1a` and `fba4fa6d` in turn, three times each, on 32 cores. The two cases ran side by side, and all nine nodes shared one disk, whose own rate was not measured.
Other changes lie between those commits too. No call was answered wrongly.

| | Before | After | Wanted |
|---|---|---|---|
| Rebuilding a node of 120 million keys at 30,000 a second, from its start until it is ready, MB/s | 77, 79, 80 | 156, 134, 160 | 250 |
| The median second's p99 meanwhile, over that before | 2.2, 2.1, 2.3 | 1.8, 2.4, 2.6 | 2 |
| The worst second's p99, which includes the node's death, ms | 92, 111, 104 | 122, 115, 146 | |
| The rebuilt node's index, bytes a key | 2.6 | 1.7 | |
| A split of 170 million keys until each of six nodes leads a slice, s | 5.9, 6.0, 6.0 | 5.5, 5.7, 5.0 | 20 |
| Its worst second's p99, ms | 43, 57, 53 | 65, 99, 92 | |

**The rebuild misses both targets**, and its bottleneck was not found. On the crowded machine a taker's workers spent 3 ns on a byte and a sender's 1.6.
The suspects are the rests that `BackgroundPace` gives a sender, the sync after every 512 KB, and the seconds in which a new JVM starts and joins.

The split did not take the study's 43 s even before the change, so the study's four cores were probably its limit. Faster copies make the split's worst second worse.

### On a crowded machine

The quiet machine had too little disk for 35 days. These runs were on four cores at a load average of 50 to 100, and only of the new code. The counts hold, but the times are rough.

| | The study of 0.5.0 | Now | Wanted |
|---|---|---|---|
| 630 million keys over 35 days: memory a key, bytes | 2.22 | 1.56 | 1.6 |
| New keys that read the disk | 18% | 0.83% | 0.8% |
| CPU a call at 30,000 a second, µs | 58.5 | 23.9, 22.3, 26.2 | |
| The same with next to no keys, in turn with those | 16.8 | 17.2, 18.2, 18.2 | |
| Their ratio | 3.5 | 1.39, 1.23, 1.44 | 1.3 |
| The worst second's p99 while a window of 324 million keys expires, ms | 90, against 5 | 28 and 30, against 16 and 14 just before | 20 |

So neither the ratio nor the expiry is shown to meet its target. Rewriting the 280 files of 35 days, as a node does once after its upgrade, took 169 s.

### What it costs

- A small store reads the disk for 0.4% of new keys, since its closed files have 11.6 bits a key where they had 24.
- A node has hundreds or thousands of files open, and its manifest lists them all at each save.
- At 35 days each record is written twice more, and may stay four days longer.

### Planted bugs

The simulation caught `closed-file-is-not-probed` at seed 8, `copy-leaves-out-a-filter` at 10 and `part-stands-for-its-file` at 85.
It did not catch `freed-records-pass-for-present` in 221 seeds, nor a damaged file that counts as held. Tests catch those two, `mend-from-a-peer-that-lags`,
a file that counts as held while it is trimmed, and a copy that is freed as it comes.
