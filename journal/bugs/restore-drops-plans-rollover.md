# A restore dropped changes that kept the size

**Found by** a model that compared random workspaces before and after a restore. A limit lost its rollover, and read 1,000 for 1,600.

**Cause.** The restore had its own test of whether a PUT changes anything, and that compared only sizes.

**Fix.** It compares whole terms as the ledger does, and asks the ledger's `refusalToGrow` in place of its own copy.

**Cost.** None was found.

**Test.** `RestoredCustomersTest`.
