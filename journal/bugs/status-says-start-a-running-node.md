# `status` said to start a node that ran

**Found by** a model, the tester "identity".

**How it showed.** node2 was started empty while node1 restarted. Every range said "start node2 or, if lost for good, vouch for node1". node2 ran, so by the runbook nobody would vouch.

**Cause.** The wait was for node2's former identity, which was printed under the name. With the directory down, the survey never asked the new identity, since no range named it.

**Fix.** The survey asks every identity known at a member's address. An identity whose name another one runs under is called "the former disk of node2", and is to be put back, not started.
The directory names a former member too, where it said `gone-ID`.

**Test.** `VouchingTest.statusDoesNotSayToStartANodeThatRunsOnAnEmptyDisk`.
