# A restore gave the default plan to a customer whose first PUT was not logged

**Found by** a model that tested the fixes for 0.7.0 on real processes. No release had the fault.

**How it showed.** The restore exited 0, added the free plan beside a contract, and invented 4,000 of overage.

**Cause.** [An earlier fix](restore-loses-default-plan.md) took a first logged version of 2 as proof of the default plan. A log that lacks version 1 looks the same.

**Fix.** That version counts only beside a logged call that can have come first. Otherwise the restore names the workspace.

**Cost.** A workspace whose only call before its first PUT was denied is now named, where the earlier fix restored it. The test of that case was changed to say so. A mark that no gap can imitate would restore both.

**Tests.** `RestoreSignUpsTest`.

**The fix was incomplete.** Another model found that a logged charge between the two PUTs brings the silent fault back. It also found that a denied sign-up followed by a top-up now stops a whole restore. No rule over these logs can mend both, so the default plan needed [a mark that a gap in versions cannot imitate](restore-still-invents-default-plan.md).
