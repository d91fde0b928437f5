# A node that missed its promotion was ready too soon

**Found by** the simulation: seed 66015637 at 59fd051b.

**How it showed.** A restarted node was ready while one of its replicas still waited for its peers, and lacked a committed entry. The group counted it as a voter.
The replica was still recovering, so the fault was in readiness alone. But a rolling restart that trusts it can stop another voter, and pause that range.

**Cause.** `ReplicaHost.isCaughtUp` waited for replicas that were empty, or voters by their own log. This one's log ended before its promotion, so it
took itself for a learner.

**Fix.** It waits for every replica, whatever that takes itself for. A recovered log has every change of members from before the start.

**A wrong guess:** that this needs a bound, for a learner that was removed while its node was down. Its peers tell it so when it asks, as they tell a removed voter.

**Cost.** A learner has no seal. So a node that restarts as a learner beside a dead member is ready only once that move is given up, or the member is removed.

**Test.** `MoveTest.aNodeThatMissedItsPromotionIsNotCaughtUp`. [A like failure](ready-without-an-unknown-range.md) had another cause.
