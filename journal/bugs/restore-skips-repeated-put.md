# A restore skipped a PUT that repeated an earlier one

**Found by** a model that tested the operator's tools. A returned customer stayed deleted, and a downgrade was missed.

**Cause.** The trial run of a workspace's changes took such a PUT for idle, though a change of the workspace lay in between.

**Fix.** It makes every PUT whose version is new.

**Cost.** None was found.

**Test.** `RestoredCustomersTest`.
