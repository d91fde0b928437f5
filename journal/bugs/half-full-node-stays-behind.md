# A node over half full stays behind after its peers have restarted

**Found by** the model that [bounded the records](../full-nodes.md#left-as-it-is). Another showed it in the simulation. **It is open.**

**How it shows.** A node has used two thirds of its index memory, and misses more than the log keeps. It catches up, unless its peers were restarted meanwhile.
Then it stays behind until its keys expire. The others decide, and `status` says `degraded` and names the node and what it lacks.

**Cause.** `RecordMarks` tell a sender which records a follower has missed, and do not outlive the process. Without them it sends all, which count beside the node's own.

**Failed attempt.** Admitting a snapshot that would fit by itself. The node still ended full and behind, since it keeps both copies.
Its own cannot go first: files mix all ranges. Marks that outlive a restart need a new format.

**Tests.** `FullNodeTest.aNodeOverHalfFullCatchesUpThoughItsPeersHaveRestarted`, and `aNodeOverHalfFullIsSentOnlyTheRecordsThatItMissed` without the restarts.
