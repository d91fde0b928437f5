# A cut-off node said that no range could decide

**Found by** a model that tested the console of 0.3.0.

**How it showed.** Asked through a node that was cut off, the console and `status` said "no range can decide" and "1 of 3 up", while the other two decided everything.

**Cause.** They gave one node's view as the cluster's. That node cannot tell dead peers from a partition.

**Fix.** If the directory has not confirmed the figures and the node reaches no majority, both say "unavailable through this node", that it may be cut off, and to ask another.
The API's fields are as they were. The report's other half, a key that was hidden while its home was down, is [fixed too](console-small-faults.md).

**Tests.** `ShowStatusTest`, and "shows an outage as one, in every view" in `console.test.js`.
