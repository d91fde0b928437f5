# A refund let taken-back credit be spent again

**Found by** a model that tested real nodes. It left 800 to spend, where 300 is right.

**Cause.** A refund raised the limit by its whole amount.

**Fix.** What a taken-back grant paid gives no room. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `CreditsTest.aRefundOfWhatEndedCreditPaidGivesRoomOnlyInItsPeriod`.
