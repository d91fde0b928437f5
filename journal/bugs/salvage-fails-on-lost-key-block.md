# A salvage failed where every replica had lost keys

**Found by** a model, a tester, on real nodes.

**How it showed.** A block of keys rotted on the only node. `status` advised a salvage, which exited 1.

**Cause.** A range with a leader was always copied whole, and no replica could give all its keys.

**Fix.** The inventory says which replicas have lost keys. If all have, the range is taken as a `damaged_survivor`.

**Test.** `SalvageSourcesTest.aSalvageCopiesARangeThatHasALeaderAndNoReplicaWithAllItsKeys`.
