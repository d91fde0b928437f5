# A restore repaid a subject's overage with room that it never had

**Found by** the differential test, `RestoredCustomersTest`, on seeds that had not been run.

**How it showed.** After an override or two new anchors, a subject had 2,400 used and 600 of overage, where the old cluster had 2,000 and 1,000. Nothing was named.

**Cause.** Overrides were made first and all work afterwards. A second copy of the rules then estimated what each earlier size would have repaid.

**Fix.** `SubjectReplay` makes a row's work, refunds and overrides in the order of their times, through the row's own methods. The copy is deleted.

**Cost.** A subject's period is now named if work may have ended on either side of a cut.

**Tests.** `RestoredCustomersTest`, seeds 25, 28 and 53.
