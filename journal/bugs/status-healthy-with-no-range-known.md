# `status` said healthy in an outage, with no range known

**Found by** the simulation's check of `status`, in seed 66112850 at 9ea20e6a.

**How it showed.** After a power cut everywhere no range decided. One node answered `healthy` with 0 ranges, `stale` and `partial`.

**Cause.** That node had no replicas, and knew only an old descriptor of the directory, which did not answer. A partial survey judges only the groups whose voters it has all asked.
Every group named an identity that the node had never heard of, so it judged none, and no trouble among no groups came out as healthy.

**Fix.** A node that has no answer from the directory and cannot judge it lists the directory as waiting, so `status` exits 1. A `partial` answer is never `healthy`.
The CLI and the console no longer say that every range decides beside `partial`.

**Wrong guesses.** An empty disk alone does not show it, even with the directory silent: the descriptor that a node gets when it joins names its former identity, so that is asked too.
Counting unasked voters as down was not tried, since it could advise a vouch against a node that runs.

**Cost.** A sound cluster is `degraded` while its answer is `partial`, as one of more than 128 nodes is after its directory has elected a leader.

**Tests.** `OutageReportTest.aNodeThatKnowsNoRangeDoesNotCallAnOutageHealthy`, `DiagnosisTest.aPartialAnswerIsNeverHealthy` and `ShowStatusTest`. The seed passes with the fix. It was not shown on real processes.
