# A census that named a forgotten period stopped the node

**Found by** a model that tested the wallets on real processes. A node that had been frozen for 55 hours died with a `NullPointerException`.

**Cause.** Home forgot an old period while a census that named it was under way. It then left that period out of its questions, but still expected it in the answers.

**Fix.** The census's sum leaves such a period out. This costs nothing.

**Test.** `FinalAlertsTest.aCensusThatNamesAForgottenPeriodStopsNoNode`.
