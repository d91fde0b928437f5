# A subject's final usage counted again when the former anchor returned

**Found by** a model that tested the fix which lets subjects' counters go on under a new anchor.

**Cause.** Putting the former anchor back resumed the former limit. That took its counters back from wherever they had gone, even from a period that had ended.

**Fix.** A limit whose counters went on under another calendar is never resumed. The same terms make a new limit, which goes on from the current period of the latest one, as under any other anchor.

**Rejected.** Leaving the old link in place would have sent new work to the final period too. Rows follow links lazily, so telling old work from new would have needed a generation in every counter and hold.

**Cost.** Each such return uses one of the 8,192 limits that a workspace may ever have. It also [hid a subject's last period](subjects-last-period-unreadable.md).

**Test.** `SubjectsAcrossChangesTest.aFinalPeriodDoesNotCountAgainWhenTheFormerAnchorReturns`.
