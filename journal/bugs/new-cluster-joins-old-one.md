# The founders of a new cluster joined an old one

**Found by** a model, the tester "identity", at 0.4.0.

**How it showed.** A dead member's address went to one of three empty founders. All three joined the old cluster, which none of their settings named, and deleting them lost ranges.

**Cause.** An empty node applied to any member of any cluster that wrote to its address, and a directory calls absent members for ever.

**Fix.** It asks the writer for the name of the member that it wants, with a call that 0.4.0 answers too, and follows only if that is its own (`Sightings`). It founds nothing until it knows.

**Not taken.** Refusing to found while any cluster writes here: the old cluster never stops, so the new one would never start.

**Cost.** Wiped seeds that come back under new names, with `founders` still set, found a new cluster, as their settings say. Founders under the old members' names and addresses still cannot be told from wiped members.

**Test.** `ReusedAddressTest`.
