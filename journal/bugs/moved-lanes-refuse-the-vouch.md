# A moved node with lanes refused the vouch that it asked for

**Found by** the simulation's seed 1799601524 at `9106b1f8`, and traced by a model.

**How it showed.** Three of five nodes came back at new addresses, among them all seeds and the directory's voters. `status` advised a `vouch`, which was refused: "hears no node that has stayed in place". Their ranges stayed unavailable.

**Cause.** That objection keeps a wholly moved cluster from being vouched for instead of adopted, and each lane judged it alone. The first lane heard the two nodes that had stayed. The other lanes had no ranges, so they knew only the nodes that had moved.

**Fix.** The lanes share what they hear (`PlaceClaims`), as they already did for word of the other process.

**Cost.** None was found.

**Test.** `CopiedLanesTest.aMovedNodeTakesAVouchIfOnlyOneOfItsLanesHearsANodeThatStayed`.
