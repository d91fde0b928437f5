# The replacement of a founder that never reported was ready with none of its replicas

**Found by** a model, a tester of the core, before 0.5.0.

**How it showed.** A founder died after it had applied and before its first report. `nodes` did not list it. An empty node of its name was
ready at once, with 12 of 12 ranges still on the former identity. Replacing the next node's disk then lost every range.

**Cause.** Only a node's own report listed it. The directory so knew of no predecessor, and counted no inherited replicas.

**Fix.** Before the directory's leader logs a range, it registers each node that the range names and that it has never listed, unless the name is taken.
Nobody joins before all the founding's ranges are listed, so every founder is listed before its heir. Relays now pass the members on with the ranges.

**Not done.** Counting the replicas of unlisted identities by the leader's address book: in a large cluster that may lack them, and repair would still wait 30 s.

**Cost.** No new format. A founder may be registered more than once, and a relay's publications are larger. A founder that never came is listed as `down`. This does not mend [a founding by two releases](older-founder-refused.md).

**Test.** `BootstrapTest.aFounderThatNeverReportedIsListedAndItsHeirWaitsForItsReplicas`, with and without relays.
