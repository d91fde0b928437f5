# A change of plan stopped streams that fitted

**Found by** a model that tested the fixes for 0.7.0 on real processes.

**How it showed.** A report got `"grown": false`, though a reserve of the extra room was allowed. In one case the new plan had dropped another meter of the hold. In the other it had dropped a daily cap.

**Cause.** Growth needed a live limit on every meter of the hold, even on those that did not grow. And a deleted limit still judges the growth of the holds that it admitted.

**Fix.** From format 7, only the meters that grow need live limits.

**The second case is open.** A hold has one size on all its limits, and its work is billed on all of them. None of these ways was built:

| Way | What it needs |
|---|---|
| The growth passes the deleted limit by. | A size for each limit. A commit within the hold would then have a shortfall and overage there. |
| The hold leaves the deleted limit. | A claim that settles one line. Refunds, restores and the audits find a key's limits by its time, so its record must list them instead. |
| The deleted limit's cap rises. | Budget that neither its size nor a grant pays, which wallets and the audits rule out. |

No fix keeps all the promises. Take a deleted limit of 100, and a hold that grows to 500 and commits 500. The limit must count all 500, since a commit is settled on the limits that admitted it. At most 100 may be `used` (P5), and none may be overage, since work within a hold always fits. Only the refusal of the growth breaks none of the three. Raise such a limit before you delete it.

**Cost.** None.

**Tests.** `ReportTest.aHoldGrowsOnOneMeterAfterItsOtherHasLostItsLimit`. `aDeletedLimitBindsTheHoldsThatItAdmittedAndNoOthers` asserts what the manual now says of a deleted limit.
A second model tried to let such a hold grow on its live limits alone. Its work would then be overage on the deleted limit's invoice, although `"grown": true` says that it has room. Growing it there too would break P5 for a limit that can be put again.

**A third case, mended in 0.9.0.** A model found that a new anchor stopped every open stream, since it replaces the limits and the new ones had admitted no hold. From format 9 a hold grows if each live limit either admitted it or goes on from one that did (`Rulebook.standsFor`). The two share one size, so the growth comes off both.
The tests are `WalletStoriesTest.aHoldGrowsAfterANewAnchorIntoWhatTheNewLimitHasLeft`, its twin in `SubjectsAcrossChangesTest`, the reference, and `upgrade-stops-a-stream-that-fits.py`.

**A fourth, also mended in 0.9.0.** After an upgrade with a new anchor, a hold could grow only into what the old limit had left. From format 9 a growth first lets the replaced period reach all that its successor has left, so that its row's `limit` rises. A period with overage gets no such room, since its bill would then depend on a growth. Subjects' counters already went by the successor. The test is `WalletStoriesTest.aHoldGrowsAfterAnUpgradeBeyondWhatTheOldLimitHad`.

The reference then found that the third fix had let a subject's hold grow without bound once its soft limit turned hard. Such a growth is now judged by the hard limit (`ReferenceStoriesTest.aSubjectsHoldGrowsOnlyIntoTheRoomOfALimitThatHasTurnedHard`).

**A fifth.** A hold on a whole workspace's soft limit did not grow once that had turned hard, because nothing bounded it. Their wallet now judges the growth as it would for a hard limit (`ClaimJudge.boundingGrowth`), and lends it what the successor has left. The test is `ReportTest.aHoldGrowsIntoWhatIsLeftOnceItsSoftLimitHasTurnedHard`, and the reference has the rule. A wallet lent nothing after the upgrade from 0.8.0 until its next change, so a growth now brings it to format 9 too.

**A sixth.** A soft limit that was put on the meter stopped every open stream there, though it never lacks room. From format 9 it stops none. Like any later limit, it does not count those streams' work, which is billed on the limits that admitted them. The tests are `ReportTest.butASoftOneStopsNothing`, the reference, and `added-soft-limit-stops-a-stream.py`.

**Still open.** A deleted limit, and a hard limit that was put on the meter later. Both need a hold with a size for each limit, which its record, refunds and restores would have to follow. A model weighed three more ways. A growth that is only checked against the later limit would let many holds pass it together. A hold that joins it would be billed twice if a plan had swapped the two limits. A second hold for the growth, which ends as a late report's bill does, would keep every promise, but each extension, end, split and restore would have to treat the two as one.
`ReportTest` has two tests that are expected to fail. A suspended workspace denies a reserve that fits, so it is right to refuse a growth too.
