# A moved node waited for a range that had merged away

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A node was stopped for a move, one of its ranges merged, and another voter's disk was replaced. At its new address the node never became ready.

**Cause.** A moved node needs a majority of each of its ranges. It learnt of newer voters only from an old fellow voter that still had that very range.

**Fix.** It asks every settled member that answers it. One that has the absorbing range answers with that range's voters.

**Cost.** The question has one more field, which 0.6.0 ignores.

**Tests.** `MergingTest.aNodeMovesUnaidedThoughOneOfItsRangesHasMergedAway`.
