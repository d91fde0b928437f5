# Refunded size did not roll over once credit had ended

**Found by** a model that tested real nodes. The next period had too little.

**Cause.** Nothing told a refund of the size from one of ended credit, so the code took the lesser.

**Fix.** A span stores which source paid. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.refundedSizeRollsOverAfterAnExpiryAndARaise`, and its story in `WalletTest`.
