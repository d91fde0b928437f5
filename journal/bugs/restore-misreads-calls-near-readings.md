# A restore misplaced calls around readings and late answers

**Found by** `RestoreDifferentialTest` on seeds 52, 10006 and 10103, and `RestoredCustomersTest` on seed 2017.

**How it showed.** Three restores named a period that the logs determined. In seed 10103, a period silently got a higher limit.

**Cause.** Lines of lost keys counted as doubtful even where the backup's usage could not have had them. Overage that a raise had repaid was not taken as used. A pending change was given a second of slack, which format 7 does not have. A PUT whose answer came a period late was made after work that had met its limit.

**Fix.** Each now goes by what the logs show.

**Cost.** None was found.

**Tests.** Those seeds.
