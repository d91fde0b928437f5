# A copy fits whenever its result does

A replica that is behind or damaged is sent files, and usually has most of their records already, in files that are cut at other keys. Release 0.7.0 wrote them all, so a node over half full [stalled](bugs/copy-needs-room-for-two.md).
Release 0.8.0 deleted the node's own records first, and [lost keys](bugs/two-replicas-give-up-their-keys.md).

## The design

The receiver leaves out what it has. An arriving file is in order of position, as its own files are, so one pass compares them. Each row is probed in the filters of the node's files of that window, and a row that passes
is compared with the stored row, stamp and payload included. The files of the same copy count too, so what a sender has twice is written once. Blocks that are known to be bad count as absent.

Nothing is deleted, no message changes and no replica relies on another, so it works with a sender of 0.8.0 and needs no leader's leave.

The size of a file is then known only at its end. Its filter is built by reading the file back, and its room is counted as it is written (`CopyBudget`).
If the copy is too large even without all that the node has of its span, it can fit only because the sender repeats itself. Such a copy is stopped before it makes the node short of room, unless the node is short already.

A node that stays under an eighth full with the whole copy writes it as it comes, as before.

One thing followed from it. A mended record may be left out because an older file has it, and a sender takes "the files since this mark" for all that a follower has missed. So damage now clears a replica's marks.

| Option | Why not |
|---|---|
| Delete only with the leader's leave, one replica at a time | The range still has fewer copies for a while, the leave must survive a change of leader, and it mends neither the damaged file nor the double copy. |
| Replace a stretch at a time | Every open file spans all stretches, so each step rewrites all of them, and needs room for the largest. |
| Let the sender filter by time | Stamps do not follow the order of the log when clocks are wrong, a lost file's oldest stamp is not stored, and it needs a new format. |
| Exchange digests of stretches first | It would save the network too, but missed keys are spread evenly, so nearly every stretch differs. |

These were weighed, and not built.

## What it costs

The network carries as much as before. A copy that does not fit is no longer refused at its first chunk, but when the room runs out, so the pause before the next try is now ten times as long as the try.

This is one thread's time for each of 3 million records in open files, on a disk in memory. The machine was crowded, and each figure is the range of three runs.

| The taker | Nanoseconds a record |
|---|---|
| Has ample room, and writes the copy as it comes | 90 to 157 |
| Has little room and no records | 118 to 173 |
| Has little room and nine tenths of the records | 214 to 255 |

Without loading a block's lines of a filter first, the last two took 177 to 253 and 297 to 330.

## What it uncovered

`half-full-node-stays-behind` failed at first. Deleting its records had hidden that the node [filed its log again](bugs/restart-files-records-again.md) as it started.

## Checks

On real processes, a node of 0.8.0 with 32 ranges was left stalled as in `node-with-many-ranges-never-catches-up`, and then upgraded alone. It caught up from its peers of 0.8.0, and ended 91% full.
Records that a node already has twice stay until their files are merged.

The simulation now gives nodes unequal room (`TightNodes`), misdirects writes, and compares each change of a node's files with the ranges in which it votes (`RecordWatch`).
With the fixes taken out, about 80 seeds with `--faults FULL_INDEX,BIT_ROT,KILL,MOVE --backups 0` gave nine failures: two deletions, three keys with two answers, three stalls and a crash. With them, the first 120 gave none.
It demands progress only once the nodes have their room back, since at its sizes a file's overhead decides what fits. `FullNodeTest` demands it without.
