# A record that a replacement overtook was billed nowhere

**Found by** a model that tested real nodes. It had no subject, the new limit needed one, and the answer was `committed`.

**Cause.** Only the leader checked the subject, before the replacement applied.

**Fix.** Apply checks it too, as it does for a charge.

**Test.** `WalletStoriesTest.aRecordThatAReplacementOvertakesNeedsItsSubject`.
