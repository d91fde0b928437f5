# A restore left a token out and said nothing

**Found by** a model, the tester "disks", on real nodes.

**How it showed.** The new cluster had a token of the same name. The old one got `unauthorized` after a restore that exited 0.

**Cause.** The node keeps the existing token, which may be the restore's own, and the command did not look.

**Fix.** The command compares the tokens afterwards, and lists the displaced ones.

**Rejected.** Restoring it under another name: revoking the known name would leave it working.

**Test.** `RestoreTargetTest.aTokenWhoseNameTheNewClusterHasGivenAwayIsNamed`.
