# A user's ninth sliding window kept them all from emptying

**Found by** a model that tested 0.6.0 on real processes.

**How it showed.** With nine sliding limits for each subject and steady work at 40% of the rate, `in_window` climbed to the limit, and 17 of 400 calls were denied.

**Cause.** To fit its row, each window's oldest slots were folded into a newer one. That happened at every call, so the work never left.

**Fix.** From format 7 no window is folded. [The row has room for them all](long-jobs-erase-subjects-counters.md).

**Cost.** A row keeps up to 51 slots for each window.

**Tests.** `LargeSubjectTest.workLeavesEachOfManyWindowsOnTime`.
