# Too little rolled over after a refund, an expiry and a raise

**Found by** a model that tested real nodes. 500 rolled over, where 700 is right.

**Cause.** Nothing told a refund of the size from one of ended credit.

**Fix.** A span stores which source paid. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.refundedSizeRollsOverAfterAnExpiryAndARaise`.
