# Files that do not belong together

## The problem

Every file had checksums, and each was checked only by itself. A follower whose `records*` files were
deleted took the folder for one that had never sealed a record, reported healthy, and as leader charged
1,000 of 1,000 old keys again. A manifest older than the checkpoint did the same. Listing the other
cases gave more: a missing last log segment looks like a log that ends there; a segment or checkpoint
of another node, or from before a restore, has the same name and the same record numbers; and `node-1`
from another folder made a second process vote under a live node's identity.

## Options

| Option | Against |
|---|---|
| One list of all files with their checksums | It must be rewritten in step with the log, the manifest and the checkpoint, which are written by different threads. It is itself a file that can be old. |
| The node's id and a counter in each file | Counters repeat after an old copy is restored, so a file of the abandoned history passes. |
| **A random id for each run of the process, and each file names what it builds on** | Sixteen more bytes in a log frame. |

A run writes one history, so a run and a number name everything before them. Frames name the position
that they continue. The checkpoint names its log position and the manifest's save that has its records.
The log names such a save at each start and with each snapshot. The manifest lists the runs that it
descends from, so a newer one serves, and an older or unrelated one does not.

## The end of the log

Nothing that a log holds can show that more once followed. With peers that does not matter, since every
restart is treated as an old copy. The only replica of a range would lose acknowledged charges silently.

| Option | Against |
|---|---|
| Sync a second file after each frame | Twice the syncs on the path of every decision. |
| Write it once a second, and at a clean stop | Misses the last second before `kill -9`. |
| **Write it after each sync, and never sync it** | After a power cut it may be behind by what the kernel had not yet written. |

It is never ahead of the log, so it raises no false alarm, and it also tells rot in the last frame from
a tear. The cost is one 28-byte write to a cached page for each frame; it has not been measured.

## Refusing, and not refusing

- Start-up used to delete unnamed record files and replace a damaged checkpoint before it knew whether
  it had peers. It now reads and judges first, so a lone node starts again once the file is put back.
- Whether a node holds a range's only replica is kept in `node-1` and `node-2`, because the files that
  would say so are the ones that may be gone.
- A replica that has lost only records keeps its vote, as before: its log is sound. It is not ready.
- A node without its identity does not simply rejoin under a new one: on every node at once, that
  would replace a cluster with an empty one. It [first asks](bugs/both-identity-files-lost.md) whether the cluster can do without it.
- A file that vanishes under a running node is written again. Stopping would be simpler, but would close
  the handles that hold a lone node's last copy.

## What went wrong on the way

- The manifest's checksum of a record file covered its index and filter, which depend on the keys and
  not on their outcomes. Files now end with a checksum of their blocks.
- The first design tied the manifest to the log by position alone. Two runs that start from one position
  and save before they log anything cannot be told apart that way.

## What cannot be noticed

A whole old copy, unless [a running peer has seen more](bugs/vouch-for-old-disk.md), and a mix in which no file is newer than the log. Files of version 1 name nothing, so
among them only absence and gaps are found.
