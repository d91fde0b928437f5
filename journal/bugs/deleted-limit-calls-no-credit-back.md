# A deleted limit's hold called no credit back

**Found by** a model that tested real nodes. An overrun was overage beside unspent credit.

**Cause.** Credit was called back from the live limit's period, and there was none.

**Fix.** Credit lies in the wallet, and belongs to no period. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.aDeletedLimitsHoldCallsCreditBack`.
