# A gap in versions looked like the default plan

**Found by** a model that tested the fixes for 0.7.0 on real processes. No release had the fault.

**How it showed.** There were three faults. A log that lacked a first PUT got the default plan silently. A denied sign-up with a top-up stopped the restore. So did any new customer with a limit of its own, if the backup was of 0.6.0.

**Cause.** The mark of the default plan was a first version of 2, which is also what a log without version 1 shows. [Two earlier fixes](restore-invents-default-plan.md) only weighed that doubt differently.

**Fix.** After the default plan, the version of a PUT of a limit or of the workspace is at least 1,000,001. A lower one rules the plan out. A first grant or DELETE counts as proof only if the plan has a limit of that name.

**Cost.** Those versions are large. In a log of 0.6.0 nothing shows a denied first call, so such a workspace is restored without the default plan, as 0.6.0 did. There a gap can also still be taken for the plan.

**Tests.** `RestoreSignUpsTest`, and `FormatsTest` for a backup of 0.6.0.
