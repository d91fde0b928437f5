# A move made two suspended machines a quorum

**Found by** a model, the tester "time".

**How it showed.** Two machines of five woke 10 s behind, and a replica was moved so that they had two of a range's three. It denied a charge in an
unused minute.

**Cause.** One peer's word confirmed the old time, which was then defended for 5 s.

**Fix.** By [the one rule](../clocks.md#the-rule), one peer is enough only while no other objects, and a message from the future is an objection. A
node that becomes a learner asks its peers at once, and a follower in doubt is no witness.

**Not taken.** Asking the learner before its promotion: its leader may be the other sleeper.

**Cost.** A round of heartbeats for each replica that a node is given.

**Test.** `MajorityClockTest.aSuspendedNodeCatchesUpThoughAFellowSleeperAlwaysAnswersFirst` and `twoOfFiveHaveNoTimeUntilAThirdAgrees`; the
simulation moves replicas as machines wake.
