# A far node was neither drained nor used for repair

**Found by** a model, the tester "replication".

**How it showed.** At a round trip of 400 ms a drain moved nothing in 45 s, and ranges whose only free place was that node stayed short.

**Cause.** An offer had a fixed 300 ms, and a timeout counts as a refusal. Behind it stood a move's 500 ms, its lease of 1.5 s, and
some twenty more fixed timeouts of calls between nodes.

**Fix.** One rule in `RpcEndpoint`: each timeout is written as for a near node, and stretches to half of itself plus one and a half
round trips. A reply that comes after its timeout is measured too, or a far node would never be measured. The lesser of the last two
counts, since one reply may have waited for slow work. A move's lease and patience stretch in the same way.

**Not taken.** A longer timeout for needed offers alone would have met the next fixed one.

**Cost.** None below a round trip of a third of the timeout. A call that timed out is remembered for 4 s more.

**Test.** `StalledRepairTest.aFarNodeIsDrained` and `aFarNodeTakesADeadOnesReplicas`, at 0.4, 1.2 and 3 s.
