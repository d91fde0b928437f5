# A refund of over 64 late reports gave back the wrong grant

**Found by** the model that wrote the wallet, by reading.

**Cause.** Older reports were summed with the 64th, whatever their span.

**Fix.** They are summed only within one span. A refund that would still have over 1,024 parts is refused, and changes nothing. Away from home, only the open span is known, so each report of a closed one is a part.

**Test.** `WalletStoriesTest.aRefundOfManyLateReportsGivesEachGrantWhatItPaid`.
