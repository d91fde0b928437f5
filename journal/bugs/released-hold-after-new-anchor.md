# A hold released after a new anchor gave no room back

**Found by** a model that tested real nodes. A customer with nothing used or held was denied. A soft hold could also come off the successor and be overage too.

**Cause.** The successor took over a fixed amount.

**Fix.** Both limits draw on one size. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.aHoldsEndAfterANewAnchorReachesTheSharedSize`.
