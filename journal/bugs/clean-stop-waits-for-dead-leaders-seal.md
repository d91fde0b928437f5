# A clean stop just after its leader died got no seal

Since 0.6.0 there are no seals, nor their tests; see [the boot note](../boot-note.md).

**Found by** the simulation, in 1 of 2,000 seeds.

**How it showed.** A follower was stopped cleanly half a second after its leader lost power. After its restart the range waited for the dead node.

**Cause.** While it knew a leader, a replica took only that one's seal. It still knew the dead one when the stop's second was over, probably since slow elections had raised its timeout.

**Fix.** After 600 ms it takes any voter's, as a replica without a leader does at once.

**Test.** `CleanRestartTest.aLeaderThatGivesNoSealDoesNotCostAnotherVotersSeal`. It was not staged on real processes.
