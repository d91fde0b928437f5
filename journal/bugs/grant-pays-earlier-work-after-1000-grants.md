# After 1,000 grants, a new one paid for earlier work

**Found by** a model that tested real nodes. A promotion came with nothing left.

**Cause.** Only 1,000 grants' payments were noted.

**Fix.** Each span stores its own sources. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.spentCreditsLeaveRoomForMoreAndPayForNothingAgain`.
