# A restore lost the line item of a late report

**Found by** the differential test, `RestoredCustomersTest`, on seeds that had not been run.

**How it showed.** A stream's hold was open in the backup and then expired. Its later reports had no rows after the restore.

**Cause.** A late report went by the backup's `itemise` setting, which had been turned off since the hold began.

**Fix.** It takes its line item and its subject from the backup's hold.

**Cost.** None was found.

**Tests.** `RestoredCustomersTest`, seeds 26 and 45.
