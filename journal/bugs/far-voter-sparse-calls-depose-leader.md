# Beside a far voter, a call just after falling asleep deposed the leader

**Found by** a model, the tester "time".

**How it showed.** With one node dead and one 2 s away, a charge every 5.7 s cost about 15 elections a minute. Seed 900009618 showed it first.

**Cause.** An answer to a heartbeat from before the sleep ended the phase in which pulses count. The silence after it was as long as the sleep.

**Fix.** Over a slow link that phase lasts until a pulse shows that the follower has had what was sent on waking.

**Cost.** None.

**Test.** `SleepTest.workThatComesAtAnyTimeAfterFallingAsleepCostsNoElectionBesideAFarVoter`.
