package io.tallyhall.raft;

/** Which replica this is, and which run of it. */
record ReplicaId(long group, long node, long incarnation) {}
