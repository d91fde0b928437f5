# A second restore let a lost key be billed twice

**Found by** a model that compared random workspaces before and after a restore. A resent commit billed 1,400 for 700.

**Cause.** A range knew only when its last restore had finished.

**Fix.** Lost keys that a restore inherits carry the end of the restore that lost them.

**Cost.** A restore needs nodes of 0.7.0.

**Test.** `RestoreLossTest.aSecondRestoreRemembersWhenTheFirstLostAKey`.
