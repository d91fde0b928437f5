# A far node never learned the time

**Found by** a model, the tester "replication".

**How it showed.** With a round trip of 600 ms, a restarted node was never ready.

**Cause.** Every reply that took over 500 ms was dropped.

**Fix.** A slow reply is an interval. It can confirm a time that the node has from its own clocks, but cannot give one.

**Cost.** A far node's clock is checked only to within its round trip, and one that is further off must be set.

**Test.** `AgreedTimeTest.aFarNodeLearnsTheTimeAfterARestart`.
