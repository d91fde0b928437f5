# `status` was healthy while one zone could stop half the ranges

**Found by** a model, with six nodes in three zones.

**How it showed.** A zone was away for 50 s, so its replicas were rebuilt in the other two. When it returned, `status` said `healthy` at once. Half the ranges still had two replicas in one zone, and restarting that zone, as the runbook allowed, stopped them.

**Cause.** Placement knew about zones and hosts, and was moving the replicas back. `HealthCheck` counted only live replicas.

**Fix.** A range with half or more of its voters in one zone or on one host counts as under-replicated, if the members that are not draining have at least three of those (`FailureDomains`). With fewer, no placement could do better.

**Not taken.** A count of its own. Every script that waits for `under_replicated` to reach 0 before it takes the next node away would have had to learn of it.

**Tests.** `ReturningZoneTest`, whose three seeds fail without the fix. On six real nodes, 0 of 114 ranges were doubled at the first `healthy`, and 0 of 30 workspaces stopped with the next zone.
