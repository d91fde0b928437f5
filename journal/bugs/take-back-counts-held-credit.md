# A take-back's amount included credit that holds then spent

**Found by** a model that tested real nodes. Of a grant of 500, 500 was taken back and 300 was used.

**Cause.** The amount left out only what was used.

**Fix.** It leaves out pledges too, and a resend adds what their holds have given back. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `CreditsTest.creditThatIsTakenBackUnderAHoldFallsAwayAsTheHoldEnds`, and the simulation's `StreamingCustomer`.
