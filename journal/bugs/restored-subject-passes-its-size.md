# A restored subject had used more than its size

**Found by** the simulation, on seeds 7292, 8548, 8935 and 8999 at 6a9e7859.

**How it showed.** A subject's row read 206 used on a size of 200.

**Cause.** A row forgets its holds before the replay. Its overage then took their room, and their commits were counted as used on top of it.

**Fix.** What a hold of the backup covered is counted before anything else.

**Cost.** None was found.

**Tests.** `RestoreSubjectsTest.overageDoesNotTakeTheRoomOfAHoldThatALineCommits`.
