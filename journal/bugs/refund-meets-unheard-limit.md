# A refund counted on a limit that its work had never met

**Found by** a model that read the code for bounds that can change an amount.

**Cause.** A holder notes the spans in which it had not yet heard of a change. It kept 16, and judged older keys as if it had heard at once.

**Fix.** From cluster format 7 it keeps 256. It also notes when the last dropped one ended, and how long the longest was. A key that may lie in such a span gets `too_old`. Keys that are further from any change of their meter's limits are refunded as before.

**Cost.** A holder of a workspace whose limits change often keeps 16 times as many spans.

**Test.** `ManyChangesTest.aRefundNeverReachesALimitThatItsHolderHadNotHeardOf`.
