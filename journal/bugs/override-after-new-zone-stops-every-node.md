# One override after a new zone stopped a majority

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A user had an override of each of 64 limits. After a new time zone, one was changed. The next charge stopped two of three nodes with "a subject's row is too large", also after a restart.

**Cause.** The old override stays beside the new one, so the row had 65. It was written without a check, and reading refused more than 64.

**Fix.** Reading takes every row that fits the table. That needs no new format, and lets a stopped cluster apply its log.

**Not chosen.** Removing the old override looks simpler, but it still gives the size of the replaced limit's last period.

**Cost.** None.

**Tests.** `LargeSubjectTest.anOverrideOfEveryLimitCanChangeAfterANewAnchor`, in formats 6 and 7.
