# After 1,000 spent top-ups, a lifetime limit took no more

**Found by** a model that tested real nodes. The next grant was `invalid`, though the list was empty.

**Cause.** The bound counted credit as unspent until its period ended.

**Fix.** It counts the wallet's balances. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.spentCreditsLeaveRoomForMoreAndPayForNothingAgain`.
