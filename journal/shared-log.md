# One log for all groups

## The problem

A node has dozens to hundreds of Raft groups, and every decision waits for an `fdatasync` (0.1 to
0.3 ms on the virtual machines measured beforehand). With a log for each group the syncs grow with
the groups: at 128 groups Ratis was overloaded, and SOFAJRaft took 12.8 cores for what a prototype
with one shared log did in 1.6. A split must also be atomic across a crash, which is simple when
parent and children share one order of events.

## Decisions

**One frame in flight.** What is appended during a sync goes into the next. There is no timer and no
batch size: a lone request waits for one sync, and batches grow by themselves under load. Two frames
in flight might shorten the wait, but would cost the next property.

**A torn tail and damage are told apart by what follows.** Only the last frame can be unsynced, so a
gap in the record numbers before a good frame is lost data, and is reported. To find that good
frame, start-up scans past bad bytes one at a time. The header names its segment and is checksummed
with its offset, so stale frames and bytes inside records do not pass.

By the log alone, rot in the very last frame looks like a tear; the later [control file](mixed-files.md)
tells them apart unless the power was cut. A second sync to mark each frame complete would
double the cost of every write. It is not needed: an old copy of a disk also lacks acknowledged
entries, so every restarted replica already distrusts its log until it has heard from its peers.

**Start-up never writes over a torn frame.** It begins a new segment. Otherwise a short new frame
could be followed by sectors of a longer torn one. It also syncs what it replays, since after
`kill -9` the page cache shows writes that a later power cut would take back. Piece files have the
same trap with names, so reading one syncs the folder first. A frame whose sync had failed cannot be synced again, so it is
[copied](bugs/failed-sync-trusted-after-restart.md).

**A frame ends with its sector**, since a torn write may spoil [all of a sector](bugs/all-logs-damaged-goes-on.md).

**Segments are written before use.** Appending changes a file's size, which makes `fdatasync` wait
for the file system's journal as well. A 2,000-byte write and sync on ext4 took 273 to 343 µs at the
median when appending and 151 to 173 µs in a zero-filled file; p99 was 2.5 to 4.0 ms against 0.8 to
1.4 ms (three rounds of 2,000, on a busy virtual disk). Zero-filling doubles the bytes written, so a busy
log renames dropped segments and reuses them. If the next segment is not ready, the log simply runs
past the end of the current one: preparation can be late without stalling anything.

**Segments follow the load**, from 256 KiB to 16 MiB, by a factor of four. A hundred idle nodes on
one machine should not each write 32 MiB at start-up.

**A full disk holds the frame and tries again**; callers see no room and answer `busy`. Any other
failure stops the node. That includes a sync that reports no space, because the kernel may have
dropped the pages and would report success the second time.

## What went wrong

- In the first draft each retry on a full disk moved to a fresh, empty segment, which would have
  made files without end. Found by rereading; a segment is now prepared only once the current one
  has been used, and the full-disk test counts the files.

## How it is tested

`SharedLogTest` runs 300 seeds of 8 lives each. A life ends at a random disk call, start-up
included, by a kill or by a power cut that drops, keeps or tears each unsynced write and name.
