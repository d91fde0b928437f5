# A refund missed a limit that came or went in its key's millisecond

**Found by** the comparison with the [sequential reference](../reference.md).

**Cause.** A record does not name its limits, so a refund goes by the key's time. That cannot tell a key before a change from one after it.

**Fix.** From cluster format 7, a range decides no new key in the millisecond in which it has learnt that a limit came or went. So a first call on the default plan takes a millisecond and one log entry more. Storing the limits in such records was rejected, since a restore from logs would still have to guess.
An older key that shared its millisecond is taken to have come first.

**Test.** `ReferenceStoriesTest.aRefundFindsALimitThatWasReplacedInItsKeysMillisecond` and `aRefundFindsALimitThatWasPutInItsKeysMillisecond`.
