# Other zone rules turned allowed work into overage

**Found by** the simulation, in seeds 58501876 and 58502026. The check was loosened, which a model, the tester "seed", found.

**How it showed.** The command put a boundary seconds from the old leader's, so one period got its neighbour's work.

**Cause.** Nothing told the command where the old boundaries lay, or that its rules differed.

**Fix.** A `period` line gives them, and a backup records its nodes' editions of the rules. Without the lines, another edition stops the restore. The simulation's excuse is gone, and so is the one for a missing row near a disputed boundary.

**Left.** Rules that the nodes got after the backup leave no trace in it.

**Test.** `RestoreDoubtsTest.otherZoneRulesAreNamedUnlessThePeriodsAreLogged`.

**Checked** by a model that did not write this. It holds: without a `period` line, rules from after the backup are in nothing that a restore reads.
