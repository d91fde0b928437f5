# An export silently lacked a purged workspace

**Found by** a model that checked the manual's promises on real nodes. A customer used 700 in January and was purged in that month. January's export exited 0 without that row.

**Cause.** A purge left no trace, so the export could not know that a period was no longer kept.

**Fix.** From format 7, a range keeps the instants at which the periods of its purged workspaces ended, with no name or amount. The list of workspaces gives them, and an export for invoices that meets one fails until it gets `--skip-purged`.
Splits, merges and restores carry them along.

Delaying the purge until some time after the period's end was rejected. It would keep a customer's data for up to a year, and a later export would be as silent.

**Cost.** The usage itself is gone, as a purge promises. An export can be refused needlessly: the instants name no limit, a range joins them into 128 spans, and a split workspace leaves one span for each limit's whole life.
Purges that ended before format 7 left no trace.

**Tests.** `CustomerLifeTest`, `PurgedPeriodsTest`, `RestoreSignUpsTest` and `ExportCommandTest`.
