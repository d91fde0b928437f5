# `status` was healthy with two zones

**Found by** a model that tested recovery on real processes.

**How it showed.** Four nodes in two zones were `healthy`. Without one zone, 11 of 24 workspaces decided.

**Cause.** `FailureDomains` ignored zones unless there were three, since no placement could do better.

**Fix.** `status` has a list of `risks`, and any risk makes it `degraded`. With one or two zones, each named zone that has most of some range is one. Nodes without a `zone` setting name none.

**Not chosen.** Counting those ranges as short of replicas. That would give no reason, and would hide a range that really is short during an upgrade.

**Cost.** A cluster with one or two named zones is never `healthy`.

**Test.** `RisksTest.aNamedZoneThatHasMostOfARangeIsARisk`.
