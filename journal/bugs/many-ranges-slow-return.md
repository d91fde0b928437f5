# A node with thousands of ranges caught up at two a second

**Found by** a model, the tester "replication": after 35 s away from 4,112 small ranges, a node had copied 145 in 90 s, while `status` said healthy.

**Cause.** Each replica that waited for its snapshot stayed awake, and so did its leader: a heartbeat, a rejection and a pass through the restart's
recovery seven times a second for each. The time grew with the square of the ranges.

**Fix.** Such a follower sleeps. An idle leader sends it `Sleep` as it does the others, and it answers `Rejected` and then `Asleep`. The end of the
attempt wakes it, whether or not the snapshot arrived. Sleep bears only on timeouts: the follower adds nothing to a quorum that it did not before.
A follower of 0.4.0 only rejects, and goes on getting heartbeats.

**Fixes that were not enough.** Sleep alone gave 685 and 1,912 ranges in 90 s. Twice a second the leader ended and renewed every waiting request, to let go of
its log, which woke them all; a sleeping leader's log does not grow, so it now skips those. Each report from a sender
searched the whole queue for an urgent request; only a tick does now. With both it was 2,962, and the rate is steady, at about 33 a second on a crowded machine.
More snapshots at once were not tried: each takes several syncs on one lane.

**The rest of it.** A profile showed the returning node's one lane for files asleep in half of the samples. It rested as if it had callers to spare, since its decision thread
was half busy. A node that is not ready now rests nowhere. The leaders spent two fifths of their decision thread on each tick's search for an urgent request; a long queue is now searched less often.
On four cores of a crowded machine the case went from 1,895 ranges in 90 s, and not ready, to ready after 50 s. The lane now mostly waits for syncs.

**Cost.** An urgent snapshot may wait one tick, 50 ms, for its place, and one more for every 256 requests that wait.

**Tests.** `SleepTest.aFollowerSleepsWhileItWaitsForItsSnapshot`, with two beside it for a lost snapshot and a lost leader. `BackgroundPaceTest.aNodeThatIsStillCatchingUpRestsNowhere`.
