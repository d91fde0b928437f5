# A restore lets other work have the room of a user's open hold

**Found by** a model that tested restores on real processes. One half is mended, and the other is named.

**How it showed.** A user's hold was open in the backup and committed afterwards. After a cut, 80 used and 80 of overage came back as 110 and 50. Where the plan turned soft and hard again, 120 and 40 came back as 90 and 70. The restore named neither.

**Cause.** A restore takes the holds off each user's row, and counts them again as work or as holds. A row catches up with changes of its limit only when it is visited, so the first visit judged the earlier sizes without the hold.

**Fix.** The row catches up before it forgets its holds. That mended the cut.

**What is left.** The commit is counted at once, by the limits of the backup, where the old cluster counted it after the later changes. No line gives the time of a commit, so the replay would have to keep the hold and try each end, as it does for a whole workspace. That was not built, and since 0.8.0 the restore [names that period](../exact-or-named.md).

**Cases.** `testing/fixed-faults/restore-repays-subject-with-room-of-open-hold.py` and `testing/fixed-faults/restore-misplaces-users-hold-across-softness.py`.
