# A drained node never became ready during an upgrade

**Found by** a model, the tester "t-clients", in the fix of [restarted-node-accepts-revoked-token](restarted-node-accepts-revoked-token.md). It needs credentials, and no fault.

**Cause.** Before format 5 a peer's copy counted only while this node saw a leader of one of its own ranges, and it had none.

**Fix.** A node with no peers believes the copy of the node through which it reaches the directory.

**Cost.** None.

**Test.** `SettingsTrustTest.aDrainedNodeTrustsItsCopyDuringAnUpgrade`.
