# A restore ended an open hold that had room

**Found by** a model that tested the fixes for 0.7.0 on real processes.

**How it showed.** Two holds were open at the backup. After two cuts, with overage and one hold's commit between them, the restore ended the other hold too.

**Cause.** A reading says how much was held, but not whose. The likeliest guess gave that amount to the committed hold.

**Fix.** That guess first leaves room for the holds that no line ends.

**Tests.** `RestoreChangesTest.aHoldThatNoLineEndsKeepsTheRoomThatAReadingShows`.
