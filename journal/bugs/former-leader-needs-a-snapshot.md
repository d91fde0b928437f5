# A leader that had been cut off needed a snapshot of every range that it had led

A model found this in the logs of 129 small machines and of 200 servers. After a zone's cut of 12 s, the returning nodes installed 373 and 429 snapshots, about one for each range that they had led. On the small machines the copies cost the directory its leader, and one call stayed undecided.

**Cause.** A leader stores an entry only once a follower has witnessed its time, and drops what it has not stored when it steps down. So under load it comes back without its last entry, which its followers have.
The new leader assumed that every follower had its own last entry, and kept its log only from there. The returning node was then one entry short of what was kept.

**Fix.** Until a follower has accepted something, the leader keeps all the log that it has, within the same allowance of memory. That also covers a follower that has just restarted.

**Cost.** None beyond that allowance. A range that changes its leader again while the node is away still needs a snapshot, since followers keep only half a second of their log.

**Test.** `ReplicationTest.aLeaderThatWasCutOffBeforeItStoredItsLastEntryNeedsNoSnapshot`.
