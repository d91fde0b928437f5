# A killed node took a token again that it had refused

**Found by** a model, the tester "leads", in 7 restarts of 8.

**Cause.** The settings were saved once a second, and the saved copy was believed at the next start.

**Fix.** The saved copy is [no longer believed](restarted-node-accepts-revoked-token.md). It is also saved at each change, for when all nodes restart without the directory.

**Tests.** `SettingsTrustTest.aRevocationIsSavedAtOnce` and `aRestartedNodeNeverTrustsTheCopyOnItsDisk`.
