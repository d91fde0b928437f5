# A repair beside wrong clocks began and abandoned a copy every few seconds

**Found by** the simulation, in seeds 940000321 of `f22d6ed1e` and 21617 of `be33916d`. A model that reviewed 0.8.0 wrote the fix.

**Cause.** `Repairer.replace` removed a learner whose clock would have tipped the majority. It then stopped being a peer, so its clock was forgotten, and it was chosen again.

**Fix.** It stays a learner until another taker is known to be safe.

**Cost.** None.

**Test.** `AgreedTimeTest.aRepairThatWaitsForWrongClocksDoesNotKeepBeginningCopies`, which was expected to fail.
