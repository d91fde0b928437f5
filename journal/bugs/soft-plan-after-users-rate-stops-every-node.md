# A soft limit in place of a user's rate stopped a majority

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A plan replaced a sliding limit with a soft one for each subject. Two of three nodes ended with "soft is not for a sliding or concurrent limit", also after a restart.

**Cause.** `Limit.gaveWayTo` made a soft copy of the old spec only to compare it, and the spec's constructor refused that, within apply.

**Fix.** It first compares the periods and whether they slide. A stopped cluster can then apply the logged change.

**Cost.** None.

**Tests.** `LargeSubjectTest.everyKindOfLimitCanReplaceEveryOther` tries 441 pairs, in formats 6 and 7.
