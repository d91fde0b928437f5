# Backups from many nodes, and several in a folder

## The problem

A cluster that makes 2,000,000 keys a second makes about 45 MB of them. A backup read 15 to 28 MB/s, one page of one replica
at a time, so it could never catch up. And each run replaced the last, so a scheduled backup of a mistake destroyed the good one.

## The limit

Profiles gave about 5 ms of a node's CPU for each MB, to merge and digest it, 2 ms to encode it, and 16 ms in the command.
So one core carries about 45 MB/s from end to end, and 150 MB/s needs under four. The old command used less than one,
because each page of 128 KB passed from thread to thread, on both sides, with nothing else under way.

## What was tried

823 MB of one workspace in 32 ranges, on three nodes, timed with the JVM's start. The 32-core machine was shared, at a load of 28 to 54.

| Change, each on top of the last | Seconds |
|---|---|
| One replica at a time | 29.5 |
| Nine at once, three on a node | 13.6, 9.5 |
| Pages of 1 MB, encoded off the I/O thread | 7.3, 6.5, 6.4, and later 8.3, 7.7, 9.2 |
| The JDK's base64 decoder for Jackson's | 7.0, 5.8, 6.0, in turn with 7.2, 6.6, 6.6. The command's CPU fell from 17 to 21 s to 13. |
| The node reads a page ahead | 6.2, 5.7, 6.2, 6.0, 6.0, 5.9, around 7.2, 6.9, 6.7 without |

Three guesses were wrong. Six streams a node were no faster than three: 8.1, 7.5 and 7.7 s against 7.7, 7.9 and 7.9 for 1,224 MB,
and no better with the rate limit lifted. A folder in memory saved only 0.5 s, so the syncs are not the limit. Another collector or a
smaller young generation saved about as little. Between start and end a run reads about 290 MB/s. What remains at this size is about 1.5 s to start the JVM and find the
nodes, and 1.2 s in which the home range is read alone. [The page of 0.6.0](figures-of-0.6.md#stored-keys) has larger runs.

## Which order is needed

| Option | Verdict |
|---|---|
| A stream for each workspace | No gain for the hot workspace, which has most of the keys. |
| Freeze the images in order, and read them at once | Keeps the old order exactly, but a failed read needs a new image, which is then out of order. |
| Cut where ranges are known to begin, and copy homes before holders | Chosen. A split that has happened is in both sides' images, and one that happens later lies within one stretch, which is copied in order. |
| The same, in any order | Would save the home's round, a fifth of this run. 600 seeds with that change broke nothing, but no argument shows that the merge is right for every home that is newer than its holders, and a backup is the wrong place to guess. |

The simulation takes each wave's stretches forwards or backwards. It does not overlap them; `BackupCommandsTest` and the history check do.

While doing this, one more fault was found: an `OutOfMemoryError` in one of several tasks ended only its thread, and the rest counted as done.
A restore could so have left out a file of keys.

## Generations

Files never change, so an earlier backup is just its manifest, kept under another name. Keeping the last N was rejected: with a run
each minute, it reaches back N minutes. The folder keeps the first of each hour instead, which thinning never changes, and the
previous run. `--before` goes by a backup's newest entry, not by the time until which it is complete, since a backup also has some of what came after that.
