# Envoy's stored records used up the disk's reserve

**Found by** a model that tested the gateways on real processes.

**How it showed.** Nodes with 250 MiB free refused new keys, and so stored every record until no byte was left. None of 3,000 holds could settle, and freeing 200 MiB did not help.

**Cause.** The files had only their bound of 1 GiB. They go only when their calls are decided, which needed the room that they had taken.

**Fix.** The first 64 MiB must leave half of the reserve free, and any more must leave twice the reserve. A call that finds no room is told so. The same script then settled all 3,000.

**Not chosen.** Storing nothing on a short disk would lose the records of even a brief shortage.

**Cost.** Records beyond that are logged and given up sooner: about 760,000 of one node's 828,000 in that script.

**Test.** `GateTest.theFilesTakeAQuarterOfWhatAShortDiskHasLeft`, since [a later fix](short-disk-stores-no-records.md) changed the first bound.
