# A running backup kept keys whose usage the cluster had lost

**Found by** a model that tested 0.8.0 on real processes.

**How it showed.** A range went back to an old disk under `backup --every`. A restore with complete logs billed 2,400 of 4,800, and named nothing.

**Cause.** A round took the rewound image beside the keys of earlier rounds. Its guard compared times, but a barrier gives a rewound range a fresh time.

**Fix.** A range that goes back loses the last of its keys, if it loses any. So unless its term and index go on from a round of the last 30 s, the round counts the keys of the folder's newest millisecond on the replica. If any is missing, it becomes a proved run. A loss mark would not do, since a cluster of one has none.

**Cost.** After an election, the replica reads the file that has that millisecond once more.

**Tests.** `BackupRoundsTest.aRoundKeepsNoKeyThatItsClusterHasLostWithItsUsage` and `continuous-backup-keeps-keys-without-their-usage.py`.
