# A restore lost the default plan

**Found by** a model that compared random workspaces before and after a restore. A customer with one more limit came back without its plan, and 5,000 was allowed on 1,000.

**Cause.** The plan was dated by billed work alone, and left out if a PUT came within the clock's error. A first call that was denied is in no log at all.

**Fix.** From format 7, a workspace that began on the default plan gives a new name the version 2. So the PUT's logged answer tells, whatever the clocks say. Releases count as first calls. Where nothing tells, the workspace is named (`SignUp`).
Trusting the order of the times was rejected, because a fast clock would then invent a plan. A new field in the answer would have helped only callers who changed their logs.

**What remains.** A workspace whose only calls were denied is not restored. Once the plan is proved, a first call that is dated before the PUT was sent is taken to have come before it.

**Cost.** Such a limit's first version is 2. With a backup of 0.6.0 and a default plan, a workspace that began with a PUT is named.

**Test.** `RestoreSignUpsTest` and `RestoredCustomersTest`.
