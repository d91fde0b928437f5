# A replaced period's overage waited for holds that could not repay it

**Found by** a model that ran the simulation, in seed 103967 of 2a33c035. The period stayed open while the next period's holds did, which can take a day. No amount was wrong.

**Cause.** The period had left some of its size, so it counted as one that may call credit back. But its successor had spent that size, and other periods' holds never return any of it.

**Fix.** A period waits for its size only while a period that shares it runs or has holds, or if some of it has rolled over. The reference had the same rule, and was changed with the ledger.

**Test.** `ReferenceStoriesTest.overageThatNoHoldCanRepayIsFinalAtOnce`.
