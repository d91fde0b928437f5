# A huge record, a grant and a reserve stopped a cluster

**Found by** a model that tested [the wallet](../wallet.md) before its release.

**How it showed.** A split workspace with a hard limit of 0 got a record of 2^53 - 1, a grant of 1,000, a record of 100 and a grant of 10. A reserve of 10 then stopped two of three nodes with `holding 10 of 0`, and did so again after a restart.

**Cause.** A budget stops all the overage that it ever had at 2^53 - 1, while the wallet stopped only the unpaid part there. So the wallet owed 100 that the budget had dropped. The budget took that to mean that it had repaid 100 less, and freed room that the wallet lacked.

**Fix.** The wallet takes a hard limit's work from the budget itself, so there is one bound. Overage beyond it is not counted, as in an unsplit workspace.

**Test.** `WalletStoriesTest.overageBeyondTheGreatestAmountLeavesNothingFree`.
