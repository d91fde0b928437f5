# Lanes made a free disk count as full

**Found by** a model that tested lanes on real processes.

**How it showed.** Nodes with eight lanes and 1,996 MiB free answered every new key `busy`. The manual's bound is 256 MiB.

**Cause.** The reserve was multiplied by the number of lanes, though a lane's buffers are already divided by it.

**Fix.** The reserve is the node's, whatever its lanes.

**Cost.** Many lanes that merge or checkpoint at once can use up the reserve sooner than one. A write that finds no room is tried again later, as on any full disk.

**Test.** `DiskReserveTest` assembles a server with eight lanes, and reads the reserve of each lane's store. Only real processes on small volumes show the `busy` answers themselves.
