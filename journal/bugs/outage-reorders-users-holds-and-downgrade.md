# After an outage, subjects' expired holds were billed by the wrong plan

**Found by** a model that tested [the order of due events](credit-ends-before-earlier-hold.md) on real processes. In a split workspace, 33 of 60 subjects got wrong amounts.

**Cause.** A waiting change waited only for holds on limits of the whole workspace. And a holder judged a subject by the limits that it had, though home might grant that claim after the change.

**Fix.** The change also waits for earlier holds on limits for each subject or member. A holder does not end a later hold of a subject until it has the change (`HoldTurns`).

**Cost.** Such a change needs a census first, so it waits while one of the workspace's ranges is away.

**Test.** `SubjectsAcrossChangesTest.holdsThatExpireInAnOutageAreBilledByThePlanOfTheirInstant`.
