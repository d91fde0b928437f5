# A released hold destroyed part of a rollover balance

**Found by** a model that tested real nodes. It needed a lowered `rollover` and a hold across a period's end. An outage could likewise change how much was lost.

**Cause.** Each move of the balance was capped again.

**Fix.** The balance never moves, and the cap limits only what newly rolls over. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.aHoldKeepsABalanceAboveALoweredRollover`, and seeds 223, 521 and 1938 of `DueOrderTest`.
