# A PUT that changed nothing hid the default plan

**Found by** a model that tested restores on real processes. `RestoredCustomersTest` found two more forms, on seeds 2132 and 3022.

**How it showed.** A new customer's first charge was denied, and a PUT then repeated the default plan's size. The restore left that plan out, or refused whole logs.

**Cause.** Only a PUT that changed something got a version above 1,000,000. One that changed nothing answered 1, like a first PUT without the plan.

**Fix.** The default plan itself gives its limits and its workspace version 1,000,000, so every later answer shows it. A marked answer also puts the default plan before a pending one.

**What we rejected.** Filling the PUT from the plan would only have named such a workspace, since both histories had the same logs.

**Cost.** Every workspace on the default plan has large versions.

**Tests.** `RestorePlansTest.aPutThatChangesNothingStillShowsTheDefaultPlan` and `aLaterVersionShowsThatTheDefaultPlanCameBeforeAPendingOne`.
