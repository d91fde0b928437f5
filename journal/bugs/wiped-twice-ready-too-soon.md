# A node that was wiped twice was ready too soon

**Found by** a model, the tester "replication", at 0.4.0.

**How it showed.** A node lost its disk again just after rejoining, and was ready while 52 of 141 ranges lacked a replica. Replacing the next disk lost them.

**Cause.** The directory counted only the replicas of the last identity with that name.

**Fix.** It keeps the name of each former identity, and counts them all.

**Cost.** A field in the directory's image, which 0.4.0 ignores.

**Test.** `BootstrapTest.aNodeThatIsWipedAgainWaitsForTheReplicasOfBothItsFormerDisks`.
