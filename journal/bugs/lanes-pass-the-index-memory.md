# Each lane fitted its filters to the whole node's index memory

**Found by** a model that tested lanes on real processes.

**How it showed.** A node with four lanes was restarted with 1 MiB of index memory, and took 4,137,248 bytes.

**Cause.** Each lane shrank its filters to the node's bound, without regard to the others.

**Fix.** The node reads all manifests before any lane opens. A lane's share is what the others leave or, if they want too much together, a part of the bound in proportion to its need. Later files are fitted to that share too.

**Left.** The same case now takes 1,167,168 bytes, which is 11% over the bound. We did not trace the rest. The files that are made from the log come after the share is used up, and cannot shrink to nothing.

**Cost.** With several lanes, each manifest is read twice at a start.

**Test.** `LanesTest.lanesShrinkTheirFiltersToFitTheNodesIndexMemoryTogether`.
