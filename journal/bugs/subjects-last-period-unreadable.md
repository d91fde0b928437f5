# A subject's last period could not be read once its limit was replaced

**Found by** a model that ran the former [reference](../reference.md) against the ledger. In seed 67, an ended period with 200 of overage vanished when an anchor changed and came back.

**Cause.** A read looked only at live limits, and an ended period's counter stays with the limit that ended it. So any new anchor, zone, softness or period hid it, such as a downgrade at the period's end.

**Fix.** A read of an instant before the current period also gives the last period of each replaced limit of that name in which the subject has usage. Such a row is marked `deleted`, as on a workspace's invoice. If the live limit has the same terms, the row takes its place unmarked.

**What failed.** The first version gave the old row unmarked in every case. The simulation's audit refused that in 2 of 200 seeds, since that limit no longer existed.

**Cost.** Such a read works out two periods for each former limit of the name.

**Test.** `SubjectsAcrossChangesTest.anEndedPeriodStaysReadableThroughNewAnchorsAndPlans`. The reference now expects those rows in every history.
