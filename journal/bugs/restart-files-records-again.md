# A node that was 60% full came back full from a restart

**Found by** a model that tested 0.8.0, as a lead. It became a stall once a replica no longer [deleted its records](two-replicas-give-up-their-keys.md) for a copy, which had hidden it.

**How it showed.** In `half-full-node-stays-behind`, a node with 1.3 MB of index in use started with 2.0 of its 2.1 MB, and had no room for what it had missed.

**Cause.** A start applies the log since the checkpoint again, and so puts again records that are already in files. They were filed a second time.

**Fix.** If the store has room for fewer than 64 more tables, the replayed tables are compared with its files as they are filed, and only what is lacking is written (`ReplayedTables`).
Those files then count as new for a follower that asks for what it has missed.

**Cost.** Such a node reads up to one block for each replayed record, in the background unless its log fills eight tables. Other nodes do as before.

**Tests.** `TightCopyTest.aStartDoesNotFileAgainWhatItReplaysAndStillExportsIt`, and `testing/fixed-faults/half-full-node-stays-behind.py`.
