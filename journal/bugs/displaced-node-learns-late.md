# A displaced node ended long after its copy had gone

**Found by** the simulation's seed 1799600735 at `9106b1f8`, and traced by a model.

**How it showed.** A node returned just as a copy of its folder claimed its place. Most peers refused the copy, which was then stopped. Sixteen seconds later the node ended, saying that another had taken its place.

**Cause.** Two lanes of its peers had taken the claim. A peer told the old holder only when that greeted it, and these seem to have shared no range with the node until later.

**Fix.** A peer that takes a move says so at the old address at once. The node still ends, and takes its place again at its next start. That now happens within the race, also for a node that can hear its peers but not reach them.

**Cost.** One call from each peer for each move.

**Test.** `LeftBehindTest.aNodeThatIsNotHeardLearnsAtOnceThatItsCopyHasTakenItsPlace`.
