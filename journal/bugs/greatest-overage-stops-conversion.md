# The greatest overage beside a refund stopped a replica as its wallet opened

**Found by** a model that ran 1,500 new seeds of `WalletRacesTest`. Seeds 1565, 1757 and 2282 failed an assertion in apply, which would stop every replica. It was not shown on real processes.

**Cause.** A hard limit had had a refund, and its overage stood at 2^53 - 1. A new wallet counts all the work first and the refunds afterwards. The bound on overage dropped work at the first step, so the wallet ended with less overage than the budget, and the budget had nothing to pay the difference with.

**Fix.** `WalletKeeper.goOnWith` counts again after the refunds. That changes nothing below the bound.

**Test.** `WalletRacesTest` always runs seed 1565.
