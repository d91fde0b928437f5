# Nodes that died long ago switched repair off

**Found by** a model, the tester "replication".

**How it showed.** Three of six nodes died one at a time, each after the last repair, and nobody ran `remove`. After the third death
16 of 24 ranges stayed on two replicas.

**Cause.** The brake for a zone's outage counted every absent member, however long ago it was replaced.

**Fix.** It counts only absent members that still have replicas.

**Not taken.** A window of time in which they fell silent: a new leader of the directory does not know when they did.

**Cost.** None.

**Test.** `StalledRepairTest.nodesThatWereReplacedLongAgoDoNotSlowTheNextRepair`.
