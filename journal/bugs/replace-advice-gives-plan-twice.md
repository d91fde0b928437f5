# The advice to add `replace` gave a customer a plan twice

**Found by** a model that changed a billing day, and saw 387,000 spent of a plan of 300,000.

**Cause.** A replacement counts from zero, as it must: the two limits' periods differ, and each charge is invoiced once. But
`limits set` without the plan's zone or anchor said only to add `replace`, and the manual had no safe way to move a billing day.

**Fix.** The command now names what differs, advises giving the limit's own fields, and says what a replacement would allow. The
manual has a recipe that passes through a size of 0, so that nothing is spent between reading the old usage and setting the rest.

**Not taken.** Changing the node's own message: it is stored in the key's record, so replicas of two releases would differ.

**Test.** `BillingCommandsTest.aPeriodChangesOnlyWithReplace`.
