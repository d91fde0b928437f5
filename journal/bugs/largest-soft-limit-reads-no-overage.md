# The largest soft limit read no overage

**Found by** a model that tested real nodes. 500 beyond a size of 2^53 - 1 was allowed and billed nowhere.

**Cause.** One counter has both its usage and its overage, and stopped at that size.

**Fix.** From format 7 it stops at twice as much.

**Test.** `WalletStoriesTest.theLargestSoftLimitHasOverage`.
