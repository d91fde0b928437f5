# A restore was refused because its leader's time had not been confirmed

**Found by** a model, in `BackupTest`, just after [a leader's time was bounded by its witnesses](small-leap-beside-far-voter.md). No release has it.

**How it showed.** Half of the restores into a new cluster in memory failed with "the cluster's time is before the backup's".

**Cause.** A new leader's time stands still until it asks its voters. Calls wait for that, and a restore's steps did not. The last step's stamp, before which unknown keys are `too_old`, could have been as stale.

**Fix.** Each step waits for the time to be confirmed.

**Cost.** A round trip for each step, where the voters are far.

**Test.** Five cases of `BackupTest`.
