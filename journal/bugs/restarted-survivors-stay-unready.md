# Restarted survivors decide, but stay unready

**Found by** a model that tested recovery on real processes.

**How it shows.** Three of five nodes are gone, and the other two restart. They decide for the ranges that they share, yet neither becomes ready, so a load balancer drops both.

**Cause.** A node's first readiness promises that every replica on it has caught up, since that lets a rolling restart take the next node. A replica of a range without a majority cannot know that.

**A first try.** We tried excusing those replicas on a node that hears no majority of the clocks (`experiments/ready-without-silent-ranges.patch`). The test below then passed.
But a node that is merely cut off sees the same. It became ready beside three working nodes, so a rolling restart would have gone on to stop one of them, and their ranges with it. `AgreedTimeTest.twoOfFiveThatAreOnlyCutOffStayUnreadyAfterARestart` shows that, and guards against it.
One probe cannot give both answers, so load balancers now have [one of their own](../stalls.md#a-probe-for-load-balancers).

**Tests.** `AgreedTimeTest.twoOfFiveThatRestartWithoutTheRestServeTheRangesThatTheyShare`, and [a case on real processes](../../testing/fixed-faults/restarted-survivors-are-dropped.py).
