# A grant's key with another expiry was answered `granted`

**Found by** a model that tested real nodes. The credit still expired as first given.

**Cause.** A resend was compared only by its amount.

**Fix.** The grant's record and the wallet compare the expiry too. A record from format 6 has none, and still replays.

**Test.** `WalletStoriesTest.aGrantsKeyWithAnotherExpiryIsAMismatch`.
