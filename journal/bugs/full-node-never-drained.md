# The drain of a full node never ended once it had missed a split

**Found by** a model, the tester "core".

**How it showed.** One node of four had 40 MiB free, so it was left behind, and one of its ranges was split. Its drain moved 12 of 17 replicas. The split's five children stayed on it, with two real replicas each, and nothing said why.

**Cause.** Only a draining node moves its replicas, and only those that have caught up. A full node takes no entry and no snapshot, so its replicas of the children stayed empty. Leaders replace only silent voters.

**Fix.** A node that drains and is short of room says so in its heartbeats, and its ranges' leaders then replace it. The move is the usual one, and needs nothing of its disk.

**Cost.** One field in a heartbeat. A leader of 0.4.0 ignores it.

**Test.** `FullNodeTest.aFullNodeIsDrainedThoughItHasMissedASplit`, for disk and index memory, with and without a restart.
