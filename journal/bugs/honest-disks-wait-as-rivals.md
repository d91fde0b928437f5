# Honest disks still waited as rivals

**Found by** the simulation, and by a model as what [an earlier fix](open-seeds.md) left. No charge was lost; ranges waited for a choice between folders.

| Showed in | Cause | Fix | Why no trial gets past it |
|---|---|---|---|
| Seeds 66126721 and 66142457 | A removed node came back on an old disk, and was added again. Its peers had dropped its former runs in memory, but replaying their logs merged them back in | `DiskMark.then` starts afresh after a former peer's mark. With this alone both seeds pass | A restart now gives what the running node had |
| An old copy went on while the only witness of its lost run was down | The witness took the lost run for a trial | A mark says in which of the witness's runs it was first heard. A peer that knows that run, and lacks only its own, is no rival if a quorum agrees with the witness. Its hearsay about that mark is not heeded either | A trial's folder heard of its partners in a run that no real disk knows |
| Seed 66206454, with disk, move and crash faults | Two peers remembered different runs of a removed node with an old disk | A run that a second peer remembers is no sign that its node went another way | Only another folder from the trial remembers a partner's run |
| A tester's run: two snapshots put back one after the other, and both nodes exited | The first old disk named a replaced voter, whose answer it awaited before it noted its lost runs. It was ready up to 1.8 s before that | It notes them once a replica has heard its members | Not beside a rival, as before |

**A wrong guess.** The earlier entry said that no rule about stamps could tell the second case from a trial. The stamps only lacked the witness's own run.

The same sign keeps a real folder from exiting beside two from a trial. It now waits.

**What still waits.** A witness that has decisions which were lost with the run: that is [a real fork](old-disk-with-no-witness.md).
So does one that restarted after the copy was made and before it saw the lost run. The two then ran together unseen by any third, as in a trial.

**Cost.** A mark has 8 more bytes. No release has stored marks.

**Test.** `TrialFolderTest.aReplayDoesNotReviveTheFormerRunsOfANodeThatWasAddedAgain`, `theOnlyWitnessOfAnOldDisksLostRunGoesOn`, `anOldDiskThatNamesAReplacedVoterIsExcusedOnceItHasRecovered` and `twoMemoriesOfALostNodeWithAnOldDiskAreNoTrial`.
`expectedToFailAWitnessThatRestartedUnseenGoesOn` shows what is left.

**Since 0.6.0,** [histories are compared exactly](../histories.md), and the stamps are gone. The witness that restarted unseen goes on too.
