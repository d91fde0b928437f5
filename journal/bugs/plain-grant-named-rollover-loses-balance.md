# A plain grant under the key `rollover` made an upgrade lose the balance

**Found by** a model that tested [the wallet](../wallet.md) before its release. After an upgrade from 0.6.0, a limit read 2,000 instead of 3,000.

**Cause.** A plain grant may have that key while its limit has no credit. The conversion found sources by key alone, and so gave the balance to the plain grant, which ended with its period.

**Fix.** The conversion says whether a share is plain or credit. If one period has both under that key, it divides their sum, and the plain grant pays first.

**The first fix fell short.** It took the whole sum for credit, so a plain grant of 7 raised a balance of 400 to 407 for good. One period has both if a daily limit is replaced by an hourly one with rollover, and comes back on the same day.

**Tests.** `WalletConversionTest.aPlainGrantNamedRolloverTakesNothingFromTheBalance` and `aPlainGrantNamedRolloverAddsNothingToTheBalanceBesideIt`.
