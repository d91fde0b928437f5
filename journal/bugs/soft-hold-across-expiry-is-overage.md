# On a soft limit, a stream past an expiry became overage

**Found by** a model that tested real nodes. All 500 of its work was billed, though it began with credit for it.

**Cause.** A soft hold took no budget, so the expiry took the credit.

**Fix.** Each close pledges room to a soft limit's holds. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.aSoftHoldKeepsItsExpiredCreditFromOtherWork`.
