# Beside a node that could not write, one crash stopped ranges

**Found by** a model, the tester "identity".

**How it showed.** One node of three had no byte free, and another crashed and restarted. Half the workspaces stopped, and `vouch` was refused since all three ran.

**Cause.** A replica answered a restarted one's question only after all its own writes were synced. The full node had a term that it could never sync.

**Fix.** A replica that does not lead answers at once, with the part of its log that is synced. Nobody has counted it for the rest, and a term that is too high harms nobody.
A leader still waits, since it may yet count the asker's forgotten acknowledgement of an entry that it has not synced itself. The same holds for a hung disk.

**Test.** `RestartRecoveryTest.aFollowerThatCannotSyncStillAnswersARestartedVoter`.
