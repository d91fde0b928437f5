# After a refund, paid credit was spent before a promotion

**Found by** a model that tested real nodes. The promotion expired unused.

**Cause.** What a grant had once paid was spent first again.

**Fix.** Each span spends by expiry. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.aRefundGivesBackTheCreditThatItsWorkSpent`.
