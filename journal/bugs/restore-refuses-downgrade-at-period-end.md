# A downgrade at a period's end stopped a restore

**Found by** a model that compared random workspaces before and after a restore. It asked for a time that no line could give.

**Cause.** The log's clock error was added to an instant of the cluster's own clock.

**Fix.** Pending changes and the default plan have no clock error.

**Cost.** None was found.

**Test.** `RestoreSignUpsTest.aDowngradeAtThePeriodsEndRacesNothing`.
