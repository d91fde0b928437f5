# A removed node that came back kept its votes

**Found by** a model, the tester "replication": a minute after a new node joined, 10 of 12 ranges still had a replica on the removed one.

**Cause.** Leaders replace only a voter that is silent, and a node gave its replicas away only while the directory listed it as draining.

**Fix.** A node that hears that it was removed, or that another has its name, leaves as a draining one does. Stopping it was the other choice, but it may
be part of a majority, or have the last copy.

**Cost.** None.

**Test.** `StalledRepairTest.aRemovedNodeThatReturnsGivesUpItsReplicas`.
