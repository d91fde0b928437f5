# A repair erased the note of a second loss

**Found by** a model, the tester "disks".

**How it showed.** Two failed reads on one node, the second while the repair of the first was ending. Once that node led, 4,096 of 4,107 keys were charged again.

**Cause.** `Catalog.report` told its listeners by a timer, and only a listener stopped running imports. An import that ended first forgot every loss in its bounds.

**Fix.** An import ends losses only if there has been none since it began, and listeners hear of a loss at once.

**Cost.** None.

**Test.** `RecordDamageTest.anImportDoesNotEndALossThatCameAfterItsBeginning`.
