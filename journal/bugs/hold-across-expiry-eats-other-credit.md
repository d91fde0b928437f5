# A stream past a promotion's end spent paid credit

**Found by** a model that tested real nodes. The promotion expired as unused, and the commit took the customer's own 500.

**Cause.** An expiry counted only what was used.

**Fix.** A hold keeps its pledge on credit that ends. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.creditPaysForAHoldThatOutlastsIt`.
