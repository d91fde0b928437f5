# A repair made two suspended machines a quorum

**Found by** a model, the tester "seed".

**How it showed.** With five replicas, a repair removed two dead voters. Two of the other three had slept, and decided by the old time. Seed 65002149
showed it, and five more seeds with that size alone: 900000100, 900000419, 900000486, 900000804 and 900001099.

**Cause.** Any quorum of the present voters could witness the leader's time.

**Fix.** A `Membership` remembers its full size while it is smaller, through restarts, snapshots and splits, and witnesses must be a majority of that.
Sleepers that hear any node that stayed awake also have no time.

**Not taken.** The `replicas` setting as the size: a cluster of three may have it at 5.

**Cost.** Three voters of five need all three until the learner has a vote, as they did before the removal. The size is logged from cluster format 5.

**Test.** `TimeWitnessTest.twoSleepersOfFiveAreNoWitnessesOnceARepairHasRemovedTwoOthers` has the six seeds' scenario, and the simulation suspends
machines during repairs.
