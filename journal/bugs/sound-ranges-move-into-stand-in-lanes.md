# Sound ranges moved into the folders that `status` said to take away

**Found by** a model that tested lanes on real processes.

**How it showed.** Three nodes started without their subfolder `lane-1`. Each made a new one, and balancing moved all replicas of sound ranges there.
`status` said to put the former folders back. Once that was done, the moved ranges were out of reach instead.

**Cause.** Placement took a member that replaced a missing folder for any empty member.

**Fix.** While ranges still list the folder that it replaced, a member *stands in* (`Load.standsIn`). It then takes a replica only in place of a dead or missing voter.
Balancing, pairing, merges, drains and an operator's `move` pass it by. The rule holds for a whole empty folder too, whose later lanes did not know that they had a predecessor.

It may take the repair of another node's loss. Taking it away again leaves that range no worse off than before the repair.

The flag is sent only while it is set. With its 17 bytes in every load, `SmallMachinesTest` saw a zone's loss a second too late.

**Cost.** A replaced node gets other ranges only once its own are rebuilt.

**Test.** `LanesTest.lanesThatStandInForMissingFoldersTakeNoSoundRange`.
