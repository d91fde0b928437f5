# Expired credit that was then taken back was in no figure

**Found by** a model that checked the promises of 0.8.0.

**How it showed.** The take-back answered 0, and the period's `credit_expired` and the list of expired credit left the credit out as well.

**Cause.** A source was either expired or taken back, and the later event won.

**Fix.** From format 9 it notes that it had expired first. All that it has not paid then counts as expired, and its take-back always answers 0. A refund still gives no room for it.

**Cost.** One byte for each source.

**Tests.** `WalletStoriesTest.creditThatIsTakenBackAfterItsExpiryStillCountsAsExpired`, and the reference.
