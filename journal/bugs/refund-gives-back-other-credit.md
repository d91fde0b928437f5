# A refund returned a promotion in place of paid credit

**Found by** a model that tested real nodes. The promotion then expired, and the paid credit was gone.

**Cause.** A refund came off the period's total, so it freed the grant that had paid last.

**Fix.** A refund comes off its key's span. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.aRefundGivesBackTheCreditThatItsWorkSpent`.
