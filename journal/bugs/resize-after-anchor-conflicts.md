# The manual's resize was a conflict after an anchor

**Found by** a model, as a tester of 0.6.0.

**How it showed.** The refusal advised `replace`, which dropped the billing day and the usage.

**Cause.** A PUT without a zone and an anchor meant UTC and no anchor.

**Fix.** [Fields that are left out](put-turns-off-omitted-fields.md) keep their values, and a new limit gets the workspace's calendar. A conflict now names the fields that differ.

**Cost.** It takes cluster format 7.

**Test.** `OmittedFieldsTest.theSamePutGoesOnFromItsUsageWhateverAnchorTheWorkspaceGets`.
