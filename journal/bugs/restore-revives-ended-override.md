# A restore gave an ended override to another limit

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** A customer went from free to pro, gave a user an override of 1,000,000, and went back to free just before a backup. After the restore, that user's limit on free was 1,000,000.

**Cause.** The restore makes the overrides of the last five minutes again, on the limit of that name if it has been live since. That check asked only whether each of the limit's pauses had begun by then.

**Fix.** Each pause must have ended by then.

**Test.** `RestorePurgesTest.anOverrideThatEndedWithItsLimitDoesNotPassToAnother`.
