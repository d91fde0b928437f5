# A restored record took the room of a subject's charge

**Found by** the simulation, in seeds 101029 and 101895 of `eaeaf9e4` with `--lanes 0.4`.

**How it showed.** A subject had used 45 of 45, and then recorded 5 more as overage. After a restore with a log of work, it read 50 of 50, and those 5 were no longer overage.

**Cause.** The charges and the records had one `decided_at`, and the records' lines gave no shortfall. The replay counted a record first, so it fitted. An allowed charge is never overage, so the charge then raised the limit.
A line that is dated by its answer's arrival can be out of order by seconds. Shared limits were not affected.

**Fix.** The part of a record that may be overage now waits for the last work that is known to have fitted before the next change or refund. If the record had really come first, it fitted then, and it still does.
A fixed delay of twice the clock's error was the first idea, but an answer can be later than that.

**Cost.** Each subject's lines are sorted once more.

**Test.** `RestoreSubjectsTest.aRecordLeavesRoomForAChargeWhoseAnswerCameLater`. On real processes, a charge and a record of 60 each read 120 of 120 before the fix, and read 100 with 20 of overage after it.
