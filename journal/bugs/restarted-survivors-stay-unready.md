# Restarted survivors decide, but stay unready

This bug is **open**.

**Found by** a model that tested recovery on real processes.

**How it shows.** Three of five nodes are gone, and the other two restart. They decide for the ranges that they share, yet neither becomes ready, so a load balancer drops both.

**Cause.** A node's first readiness promises that every replica on it has caught up, since that lets a rolling restart take the next node. A replica of a range without a majority cannot know that.

**Why it stays.** Excusing such replicas was weighed, and not built. A node that is merely cut off from their other voters sees the same, and would be ready without decisions that they had made. One probe cannot give both answers, so a fix needs a second probe for load balancers.

**Test.** `AgreedTimeTest.twoOfFiveThatRestartWithoutTheRestAreReadyForTheRangesThatTheyShare` is expected to fail.
