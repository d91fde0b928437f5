# A restore crashed on a subject's work in a period that had ended

**Found by** the simulation, in seed 20, before any release had the fault.

**How it showed.** The restore threw `fromKey > toKey`.

**Cause.** A new step repays a subject's overage at each size between the backup and the period's end. A late commit can belong to a period that ended before the backup, so that span ran backwards.

**Fix.** Such a period has no later sizes, and is passed over.

**Cost.** None.

**Tests.** `RestoreSubjectsTest.aCommitIsBilledToItsHoldsPeriodThoughThatEndedBeforeTheBackup`.
