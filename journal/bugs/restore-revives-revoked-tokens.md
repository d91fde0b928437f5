# A restore brought revoked tokens back

**Found by** a model, reading the manual.

**How it showed.** A token that was revoked after the backup worked again, until the operator repeated the revocation on the open cluster.

**Cause.** The log of changes had no line for it.

**Fix.** A `revoke` line leaves the token out, so it never works in the new cluster.

**Left.** A revocation that is in no log was lost with the cluster. Restoring no tokens would be safe, but would refuse every caller.

**Test.** `RestoreTargetTest.aTokenThatWasRevokedSinceTheBackupIsLeftOut`.

**Checked** by a model that did not write this. It holds: without its line, a revocation leaves no trace in what a restore reads.
