# A new grant paid for a hold that had fitted before it

**Found by** a model that tested real nodes. A promotion was used up by a stream that paid credit had admitted.

**Cause.** A grant noted only the earlier usage, and no holds.

**Fix.** A grant closes the span with its pledges. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.aNewGrantPaysForNoHoldThatHadFitted`.
