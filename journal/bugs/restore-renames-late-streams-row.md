# A restore gave a late report's row a new id

**Found by** a model that compared random workspaces before and after a restore. A reader of the feed stored 3,000 for a bill of 1,500.

**Cause.** The id followed from the record's position, and that from the time of the hold, which the log lacks. A refund's id did too.

**Fix.** From format 7, a late report is named as a commit of its time would be, and a refund by its key and its own time. A mark in the record says so, and older records keep their ids. A second report in one millisecond keeps the old kind of id, so that the two differ.

**What remains.** If the backup is of 0.6.0, the id is the same only if the log has the hold's time.

**Cost.** A late report's record is about 14 bytes longer.

**Test.** `RestoredCustomersTest`, and `ReleasedBackupTest` for the old ids.
