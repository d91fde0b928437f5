# A block of another file passed its checksum, and its keys were charged twice

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** The first sectors of one record file held those of another, as after a misdirected write. The two first blocks were equally long, so the foreign one passed.
Once that node led, 376 keys were not found and were charged again, while `status` said `healthy`.

**Cause.** A block's checksum covers only its own bytes. Nothing compared a block with the place where it lay.

**Fix.** `FileCursor`, through which every block is read, asks `BlockProofs`. A process remembers the checksum of each block that it writes. A block of a file that it found on the disk must first begin with the key that the
index names, end within its bounds, and have only keys that pass the file's filter. The manifest vouches for the index and the filter. From then on that block is known by its checksum too. A block that fails is mended like any other.

| Option | Why not |
|---|---|
| Put the file's id and the offset into the checksum | It does nothing for the files of 0.8.0, and a copy could no longer send blocks as they are. |
| Compare only the first key with the index | A merged file begins with the same key as one of its inputs, whose sectors are the likeliest to come back. |
| Let the scrub verify the checksum of the whole file | It comes up to a day late, and does not say which block is wrong. |

The other files were checked for the same gap, by reading the code:

| File | Result |
|---|---|
| The log | No gap. A frame names its segment, its offset and the run and record that it continues, and `control` names the end. |
| Chunks on the wire | No gap. Each has its number and a checksum of its own, and its rows must lie in order within the copy's bounds. |
| Piece files: checkpoints, snapshots, the manifest, backups | One checksum covers the whole file, so foreign sectors inside it fail. But a small file could be replaced *whole* by another, since nothing named the file and bytes after its end were ignored. A snapshot or a backup's image would then be another range's. |

A piece file now ends with a hash of its name, where earlier releases do not look, and any other bytes after its end are damage.
A piece file of 0.8.0 that is replaced by another of exactly its size is still told only by what it holds. A node's own are rewritten by its next checkpoint, and a backup's stay until they are replaced.

**Cost.** Four bytes of heap for each block of 8 KiB, which is under 1% of its index memory and is not counted in it. After a restart, the first read of each block probes the filter for all its keys.
On a crowded machine, the first export of an open file then took about 55 ns a record, and later ones 9.

**Tests.** `ForeignBlockTest`, `PieceFileTest`, the simulation's misdirected writes, and `testing/fixed-faults/foreign-block-passes-and-keys-are-charged-twice.py`.
