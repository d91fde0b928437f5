# A refund after a new anchor changed a subject's final period

**Found by** a model that tested the fix which lets subjects' counters go on under a new anchor.

**Cause.** A refund went by the calendar of the limit that its work had met, and only then followed that period's link. The linked period can end sooner or later, so the refund could land in a final period, or in one that no read shows.

**Fix.** `PartyRefunds` first follows the link from the period of the work. That counter gets the room back while its period runs. After that, the refund shows in the current period of the limit that stands in the old one's place. A row does not read as final while an earlier refund of its subject is undecided.

**Cost.** A holder may need one more census, for the current period of that limit.

**Test.** `SubjectsAcrossChangesTest.aRefundLeavesAFinalPeriodAloneAndCountsInItsOwn`.
