# A salvage wrote off the ranges of a survivor that was restarting

**Found by** a model, the tester "t-ops", on real nodes.

**How it showed.** Up to 3 ranges were called `lost`, and the node was not named.

**Cause.** One failed inventory made the command forget the node's replicas, and its return took it off the list of silent nodes.

**Fix.** The command remembers what each node had, and waits for it or fails. A node that was silent when any range was salvaged stays named.

**Test.** `SalvageSourcesTest.aSalvageWaitsForASurvivorThatIsAwayForSomeSeconds`.
