# `status` said healthy while half of a new cluster's ranges had never run

**Found by** a model, a tester of the core, before 0.5.0.

**How it showed.** Three of six founders, one whole replica set, died before their first report. `status` said `healthy`, with 3 of 3 nodes and 12 ranges of 24.
No node was ready, and the log gave no reason.

**Cause.** The directory lists a range once its leader reports it, and `status` judged only the listed ones.

**Fix.** A founder that has not yet seen all the founding's ranges listed marks its answer `partial`, and says that the directory waits for every founder.
Its "Not ready yet" line says whether the founding is complete. The missing founders are not named, since a node knows only its own part of the plan.

**Not done.** Looking for gaps between the listed ranges: a split may leave one for a moment.

**Cost.** None.

**Test.** `BootstrapTest.statusSaysThatAFoundingLacksRangesWhoseFoundersNeverReported`.
