# A cut destroyed credit that no work had spent

**Found by** a model that tested real nodes. After 800 of 1,000 were used, a cut to 100 took all of a grant of 500.

**Cause.** Usage beyond the present size counted as paid by credit.

**Fix.** A cut closes the span, so what the size has paid stays with it. [The wallet](../wallet.md) has the shared story, the mistakes and the cost.

**Test.** `WalletStoriesTest.aCutEatsNoCredit`.
