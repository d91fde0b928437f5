# Records were lost while tokens were in doubt

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** During an outage of 30 s, 1,100 of 3,000 tokens were billed.

**Cause.** After 10 s without a majority a node answers every stored token `busy`, and that came before any follow-up.

**Fix.** If the node's old copy of the tokens allows the record, it becomes a follow-up that carries the token's hash. It is sent only once a current copy allows it too, so a revoked token still bills nothing. A token that the node has never known gets no place in the queue.

**Cost.** None.

**Tests.** `GateTest.aRecordWaitsUntilItsTokenIsOutOfDoubt`, `aTokenThatTurnsOutRevokedBillsNothing`, and `test_records_outlast_an_outage_with_tokens_in_doubt_and_a_restart`.
