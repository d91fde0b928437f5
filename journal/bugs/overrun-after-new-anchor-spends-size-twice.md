# An overrun after a new anchor spent the size twice

**Found by** a model that tested real nodes. 1,990 of 1,000 were used, with no overage. Under load, a split workspace's claims and growths did the same while the anchor moved.

**Cause.** The successor took over a fixed amount, and the old limit kept its own room.

**Fix.** Both draw on one size, and a claim on a replaced limit is made again. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.aHoldsEndAfterANewAnchorReachesTheSharedSize`.
