# An overrun stayed overage because another hold was open

**Found by** a model that tested real nodes. A final bill had 790 of overage beside unspent rollover.

**Cause.** A period called credit back only once, at the commit.

**Fix.** A period with such a debt turns final only after the holds that were open then. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.aLateOverrunWaitsForANewerHoldsCredit`.
