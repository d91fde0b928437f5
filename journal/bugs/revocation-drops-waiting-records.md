# Revoking a proxy's token dropped the records that still waited

**Found by** a model that read the code, and reproduced on real processes by another.

**How it showed.** A node took 6,000 records [while it doubted their token](envoy-record-lost-when-tokens-are-in-doubt.md). The token was revoked 2 s after the outage, and 4,735 that were still in line were given up.

**Cause.** Each record's token was checked when its turn came, though the node had honoured that token since.

**Fix.** While calls wait, the node notes when it last honoured each token (`HonouredTokens`). A call that it took before then needs no other check. The script then billed all.

**Not enough.** Clearing a call's doubt at its first good check misses those that wait in line or on disk.

**Cost.** Up to 4,096 notes in memory. They end with the process.

**Tests.** `GateTest.aRevocationUndoesOnlyTheRecordsThatCameAfterItsTokenWasLastHonoured`, and `testing/fixed-faults/revocation-drops-records-in-line.py`.

## What is left

If the node is stopped or cut off from the outage until after the revocation, or restarts after it, its records are given up: 100 of 100 in `revoked-token-drops-stored-records`.

**No node can fix that alone.** It sees the same if the token was revoked first, and a thief then sent the records while the node was cut off. Billing those would break the promise of a revocation.
The directory would have to keep each revoked token with the time of its end. Its commands carry no time, and a node that starts during an outage has no trusted time for its records. That was not built.
