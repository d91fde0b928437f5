# Nodes without replicas were never ready behind a relay without any

**Found by** a model, the tester of the token fixes. With credentials and 68 nodes, the three behind the second relay answered every token `busy`, with no fault. It was never released.

**Cause.** The fix for [revoked tokens](restarted-node-accepts-revoked-token.md) let a node confirm another's copy only while it saw a leader. A relay with no replica sees none, and is the only node that those behind it ask.

**Fix.** A node that sees no leader passes on the age of its own reason to trust. Age only grows from node to node, so nodes that are cut off together still cannot keep each other going.

**Rejected.** Letting such nodes ask the directory's leader: each question costs a commit, and relays exist to keep thousands of nodes away from it.

**Test.** `SettingsTrustTest.nodesWithoutReplicasTrustTheirCopiesBehindARelayWithoutAny`.
It fails without the fix. Its first form did not, when 64 nodes joined at once; now the last four join by themselves.
