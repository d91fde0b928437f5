# A node that missed its promotion is ready too soon

**Open. Found by** the simulation: seed 66015637 at 59fd051b.

**How it showed.** A restarted node was ready while one of its replicas still waited for its peers, and lacked a committed entry. The group counted it as a voter.
The replica was still recovering, so the fault is in readiness alone. But a rolling restart that trusts it can stop another voter, and pause that range.

**Cause.** `ReplicaHost.isCaughtUp` waits for replicas that are empty, or voters by their own log. This one's log ended before its promotion, so it
took itself for a learner.

**Why it is open.** No fix was tried. Waiting for recovering learners is not enough, since recovery may end before the promotion arrives. Waiting until
every learner has met a leader would do. But a learner that was removed while its node was down never meets one, and would keep a sound node unready
until it is dropped. That needs a bound, as empty replicas have.

**Test.** `MoveTest.expectedToFailANodeThatMissedItsPromotionIsNotCaughtUp`.

**A like failure, not traced.** In seed 66016133 a restarted node was ready while a damaged, empty replica waited for a snapshot. That replica
appeared 2 s after the start. The seed fails both at the commit that added this file and at its parent. It has no test.
