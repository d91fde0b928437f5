# A refund got `too_old` after another limit's eighth deletion

**Found by** a model that tested real nodes. Its own limit had never changed.

**Cause.** Format 6 joins pauses beyond eight, so any eight were taken to hide a time in which the limit stood.

**Fix.** Pauses that grow to eight in format 7 note that none is joined.

**Test.** `WalletStoriesTest.aRefundIsMadeAfterAnotherLimitHasComeAndGoneEightTimes`.
