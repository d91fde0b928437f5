# The simulation's check of `status` missed a node's brief return

**Found by** the simulation, in seed 66126374 at `e65d7e7d`.

**How it showed.** `status` said `healthy`, and the check held that a voter had been behind in three ranges for over 5 s.

**Cause.** The check's own. It looked every 200 ms. Between two looks the node installed its snapshots, caught up and lost power: in one range it had applied entry 41, where the check awaited 24.
So the node had been down for 1.8 s, which a report may miss.

**Fix.** The check also looks just before any process ends. Its bounds and the product are unchanged. The seed passes on its build with that added.

**The same kind.** A node that started and died between two looks counted as down throughout. That may explain seed 66207049, "too few nodes down", whose build and faults were not recorded.

**Test.** `ReportedHealthTest.aNodeThatRanBetweenTwoLooksOfTheCheckHasOnlyJustGoneDown`.
