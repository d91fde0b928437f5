# The directory was passed round while no node had the time

**Found by** a model that tested recovery on real processes.

**How it showed.** The directory changed its leader every few seconds. Each new leader presumed that all nodes were up, so `remove` called a dead node running.

**Cause.** A node without the time handed over every group that it led, though the directory needs no time.

**Fix.** It hands over only its ranges. That [blocked a repair](directory-leader-without-time-blocks-repair.md), so the directory now goes to a follower that has the time.

**Test.** `AgreedTimeTest.theDirectoryKeepsItsLeaderWhileNobodyHasTheTime`.
