# A forwarder never waited long enough for a dead leader's successor

- **Found by** the simulation: seed 66103496 at b78df092.
- **How it showed:** A range's leader died, and its other two voters were 1.7 s apart. Each call took 3.5 s, and a forwarder gave every one up after 3 s, for as long as that lasted.
- **Cause:** A forwarder adds the time that the leader's late answers have taken. Its route still named the dead leader: attempts went to any replica, and a successor that decides a call sends no route. So the late answers were noted for one node and looked up for another.
- **Fix:** While the route has no leader, or one that cannot be reached, the longest allowance of its replicas counts.
- **Cost:** None while leaders answer.
- **Test:** `RouterTest.theLateAnswersOfADeadLeadersSuccessorAreAllowedFor`. It was not staged on real processes.
