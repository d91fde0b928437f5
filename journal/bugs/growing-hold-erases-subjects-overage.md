# Growing a hold erased a user's overage

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** A soft limit for each subject was cut from 1,000 to 100 while a stream was open. The user's 500 of overage became 0 when that stream asked for more room.

**Cause.** Work that ended before a cut may use the size from before it. The same rule ran for a growth, which is dated at its hold's admission and is no work at all.

**Fix.** From format 7 the rule runs only for work.

**Cost.** None.

**Tests.** `SubjectsTest.growingAHoldRepaysNoOverage`.
