# A scarce budget with long holds leaves calls and reads unanswered

This bug is open, and one of its causes is mended.

**Found by** a model, in the benchmarks of release 0.8.0.

**How it shows.** `workloads/long-holds.json --scale 2` on eight nodes and 32 cores falls seconds behind when a budget is gathered. Some calls and reads reach their deadline, and other workspaces wait for up to seconds. No audit has found a wrong answer.

**Cause.** The load is at the machine's capacity. Home's leader filled first, since it judged every claim and led a full part of the slices too. The first gathering may also find the workspace on three servers. Once a claim takes longer than its caller's timeout, each call costs more. [The probes and trials](../scarce-capacity.md) have the figures.

**Fix.** Home's leader now gives up other slices while it judges many claims. That costs a few handovers when a hot budget first becomes scarce. A bound on the claims under way was tried, and lost too much capacity.

**Test.** `CrewTest.homesLeaderGivesUpOtherSlicesWhileItJudgesManyClaims` covers the mended cause. Only the workload shows the rest.
