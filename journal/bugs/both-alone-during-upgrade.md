# Until format 5 was in use, both voters of a pair were let go on alone

**Found by** a model, a tester of the operator's tools.

**How it showed.** A cluster of two grew on 0.4.0, and the third node died as it joined, which held the format at 4. Both running nodes were upgraded, a cut separated them, and `vouch --alone` was run for each.
24 of 24 keys were decided twice, and one side's 24 charges were gone after the healing.

**Cause.** Before format 5, `PairArbiter` asked neither the directory nor a learner, and accepted.

**Fix.** The arbiters are the same in every format, and one that cannot keep a claim lets nobody go on. An upgraded learner promises at once, in a record that 0.4.0 skips. One of 0.4.0 declines.
A range that needs the directory is refused until format 5, with the way out: finish the upgrade, and remove the lost members.

**Not taken.** A fixed voter, or the one that reaches the directory's leader, before format 5. The format can rise during the cut, and the other voter then gets the directory's leave too. Both may also reach the leader.

**Cost.** A survivor without a learner must give up the way back to 0.4.0 before it goes on alone.

**What is left.** A voter that runs 0.4.0 asks nobody, and a learner that goes back to it forgets its promise at the next checkpoint.

**Test.** `VouchingTest.neitherOfAPairGoesOnAloneUntilTheDirectoryCanKeepItsClaim` and `aLearnerDecidesDuringAnUpgradeToo`.
