# An old credit was forgotten as soon as it was taken back

**Found by** a model that tested real nodes. The resent `DELETE` got `not_found`.

**Cause.** The wallet kept the 1,000 ended credits that had been granted last.

**Fix.** It keeps those that ended last.

**Test.** `WalletTest.anOldCreditThatHasJustEndedIsStillKnown`.
