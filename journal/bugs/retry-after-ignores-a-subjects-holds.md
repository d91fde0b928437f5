# `Retry-After` ignored a subject's own holds

**Found by** a model that tested on real processes.

**How it showed.** A subject's hold of 60 s filled its limit, and its charge was told to wait 5 s.

**Cause.** The list of a workspace's holds does not say whose each is, so a subject's holds counted as unread.

**Fix.** If they decide the wait, the node asks the subject's range for that subject's holds. Each limit is forecast with the holds of its own level.

**Cost.** One more read of one range for such a denial. Beside a leader of 0.8.0 the wait is still 5 s.

**Tests.** `DenialWaitsTest.aSubjectWaitsForItsOwnHolds`, `SubjectsTest.aSubjectsHoldsNameNoLimitOfAnotherMember`, and `retry-after-ignores-a-subjects-holds.py`.
