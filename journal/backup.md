# Backup: images from different instants, restored through the log

## The problem

A range that lost two of three disks was gone. The runbook said to start a new cluster and cut the limits by the last
exported usage. That forgets every key, so resends are charged again, and the cut stays in every later month.

## No common instant

Stopping all ranges at one instant would stall every caller. Instead each range is copied at its own, and a restore trusts
only what does not move between ranges: usage, holds and records. The pool is worked out from those.

The first plan was to retake images until their bounds tile. That is not needed. Ranges never merge, so copying each from
where the last image ended always tiles. A split leaves the counters with the parent, which comes first in that order, so
a key is in the backup exactly if its usage is. The same order puts home before its holders. [Many at once](parallel-backup.md) keeps
just those two rules of the order.

The plan also had a limit stop at `used + held` when that is above it, as in a cut. That is wrong: a hold released after
its image, whose budget another range spends before its own, would raise the limit for good once the hold expired.
Holds that no longer fit are now ended, newest first. A lost grant can still leave `used` above the limit, which stops there.

A snapshot's export may hold records from just after its image, which is harmless when the log follows. Here it would replay
keys that `used` does not count, so a backup takes its view of the files as soon as the sealed table is filed.

## What is new since the last backup

| Option | Verdict |
|---|---|
| Files that the folder lacks | Merges rewrite them, and each node has its own, so a move or another follower would copy everything again. |
| The store's marks, as snapshots use | They end with the process, and belong to one node. |
| Records by their time | Release 0.2.0 did only this, since a range's time never falls. Claims nearly broke it, and a restore did: both store records under earlier times. Now it is only the first guess. |
| That, and a full copy when the range's restore state changes | Mends the one known way for an old record to arrive, and notices no other. |
| A sum of digests kept for each of the node's files | A replayed log or a snapshot puts one record in two files, so the replicas' sums would differ. |
| A count and digest for each range and three-hour window, from a merged scan | Chosen. Any replica gives the same answer, and whatever makes the folder differ is found and copied again. |

The window is the store's own, so keys expire from a replica about a window at a time. The folder drops keys when the replica has forgotten them, where
0.2.0 asked one node for the time. Files never change: the manifest names spans of them, which lets several generations share files.

The price is that a node reads what it does not send. With 10 million keys in one window and 45 ranges, on a busy 32-core machine:

| Command | First run, twice | A run with nothing new, twice |
|---|---|---|
| 0.2.0's | 16.4 and 14.2 s | 4.6 and 3.5 s |
| With the proof | 16.5 and 13.8 s | 7.8 and 6.8 s |

That would grow with the retention, so a node now remembers the tally of a window until its files change. That was added after these runs, and
does not help the current window. The command still reads the whole folder in every run.

A second copy of the manifest was not built: the next run mends the folder, though a restore before that run fails.

A salvage chose between a survivor and the earlier backup by their times. A deposed leader can have later times and fewer decisions. Comparing counts of
keys was tried first, and alone failed its test, which found a committed hold still open. The manifest now has each part's term and index.

## Restoring

Writing data folders offline would be faster, but would be a second way to found a cluster, with its own placement and every
start-up check to satisfy. It was not built. Through the log, replication, crashes and splits by size need nothing new, and
the cluster may have any size. Every item can be loaded twice, and ranges refuse all calls until the end, so the command keeps no state.

## Salvage

A survivor usually holds acknowledged entries that it does not yet know to be committed, so its whole log is applied to a copy
of its ledger, up to the first split. That may charge a call that was answered `unknown`. Pending claims are dropped, even if home has
judged them. Resetting one range in a live cluster was not built: home's transfer totals would be credited again.

## Evidence

`BackupUnderLoadTest` backs up five nodes amid splits, moves, power cuts and a limit that runs out, and restores into 1 to 6.
Five bugs were then put in, and at first only two were caught, since followers in memory hardly lag and disks are instant:

| Bug | Caught by |
|---|---|
| Salvage leaves out the uncommitted tail | `BackupTest` |
| Every hold is kept | `BackupTest` |
| A follower is read before it reaches the barrier | Nothing; now a follower that runs only while it is asked |
| The export has records from after the image | Nothing; now `RecordShippingTest` |
| The next backup skips the last one's final millisecond | Nothing; now the same test |

On a busy machine whose one disk held all nodes and the backup, the median p99 by second at 25,000 requests a second was 31, 13 and 8.8 ms
with a backup of 15 MB/s, and 24, 7.1 and 9.2 without. The aim of an unchanged p99 is not shown. The guess that the rate limit would set the speed was wrong: with `--mb-per-s 1000` a backup took as long, 29 s
against 28.6. One page of 128 KB is in flight at a time, and a round trip through the JDK's HTTP client, JSON and base64 takes about 7 ms. [That was the next step](parallel-backup.md).
