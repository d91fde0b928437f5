# The last node of two waited for a removed one that called as it started

**Found by** a model, as a lead from reading the code, and shown in a test.

**How it showed.** One node of two was drained and removed, and the other was restarted at once without seeds. The removed one called it, and was then stopped. The survivor waited for it until a `vouch`.

**Cause.** A lone node takes any caller in its first 2 s for a witness. Its directory also still listed the caller, since the removal was in the log and not yet applied, so the node file took it up again.

**Fix.** A node that the directory here has as removed or draining does not become a new witness, in either way. It can show no growth that this disk lacks.

**Fixes that failed.** Ignoring only removed callers, and then draining ones too: the node file still took the caller up.

**Cost.** None.

**Test.** `SeedsAfterGrowthTest.theLastNodeDoesNotWaitForARemovedOneThatCalledAsItStarted`. It was not run on processes.

**Since 0.6.0** [a single cluster neither grows nor moves a replica](../single-or-replicated.md), so this cannot be set up. `ClusterKindTest` shows the refusals.
