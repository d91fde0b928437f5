# A clock that caught up with the stamps was refused as a jump

**Found by** a model that reran this older script, whose set-up no longer passed. With `--testing`, a node restarted a year behind its stamps, and its clock was then set to a month past them.

**Cause.** The new rule for steps measured from the kept time alone. 0.4.0 had measured from the later of that and the latest stamp.

**Fix.** A step ahead counts only from the latest stamp again.

**Cost.** None.

**Test.** `MajorityClockTest.aStepAheadCountsOnlyFromTheLatestStamp`.
