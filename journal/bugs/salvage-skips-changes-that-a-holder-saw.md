# A salvage skipped the changes that a holder had seen

**Found by** a model that tested restores on real processes. It was a known issue.

**How it showed.** After a new anchor the size could be spent twice, and a deleted workspace kept its credit.

**Cause.** The holder's limits were taken as they were, without what those changes do at home.

**Fix.** The replay starts from home's limits, and makes each later switch at the instant that the holder's image gives. See [the replay](../restore-replay.md).

**Cost.** The period is still named, since the holder knows only each limit's last size.

**Tests.** `RestoreLossTest.aSalvageMakesAgainWhatOnlyTheLostHomeKnew`.
