# A restore invented rollover after a new anchor

**Found by** a model that compared random workspaces before and after a restore. It listed 600 of credit that the customer never had.

**Cause.** `CreditReplay` took a limit that did not exist yet for one that had been replaced, and rolled its period over.

**Fix.** A period hands credit on only once it has begun. Credit now also moves into periods without work, as in the ledger.

**Cost.** None was found.

**Test.** `RestoredCustomersTest`.
