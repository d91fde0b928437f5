# Work held across an expiry was paid again by the next purchase

**Found by** a model that tested real nodes. A stream held 500 of a trial that then expired, and the next grant of 500 came with nothing left.

**Cause.** An expiry counted only what was used, so the hold's work had no payer.

**Fix.** A hold keeps its pledge on credit that ends. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.creditPaysForAHoldThatOutlastsIt`.
