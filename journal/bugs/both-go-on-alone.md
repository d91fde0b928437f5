# Both voters of a pair went on alone

**Found by** a model, the tester "identity". The runbook only said never to do it.

**How it showed.** A partition split two voters. Through each, `status` advised `vouch --alone`, and both were run. 24 of 24 keys were decided twice; after the healing one node stopped and its charges were gone.

**Cause.** Each side sees what a true survivor sees. No rule that both apply alone can let a survivor go on and refuse these two.

**Fix.** A third party decides (`PairArbiter`).
- A range first commits its claim in the directory. The first claim stands until the range has a leader in a later term. Before format 5 it is [refused](both-alone-during-upgrade.md).
- If the directory does not answer, a learner that both voters know of will do. Both must ask it already, and it tells the second of the first's new membership.
- The directory, as a pair without a learner, has nobody. Only its voter with the lower id may go on. `status` advises accordingly.

**Not taken.** Removing the other voter from the cluster as the claim: a refused `vouch` would have changed something for good. A majority of the cluster's nodes: in the usual case, two of four are left.

**Cost.** If the directory is a pair without a learner and the voter with the lower id is lost, only a salvage is left. So it is for a pair without a learner whose directory is lost.

**That fix had two holes.** There were two third parties. A voter that could not reach the directory asked only the learner, which kept no record of being asked, so it never saw the other's claim:
the known-issues case `both-of-a-pair-go-on-alone` forked the range in 3 runs of 4. And the claim came before the checks, so a refused `vouch` left it standing against the other voter.

**Second fix.**
- The learner gives a promise, to one voter, and syncs it first (`VouchHandler.promiseAlone`). Every claimant needs the promise of each learner that it knows of.
  The directory is asked only by one that cannot be sure that the other knows of a learner. So any two claimants meet at one arbiter, and the choice does not depend on who answers.
- A promise ends when the other voter shows a *commit* of a later term. A later entry would not do: a successor can log one in a term that the first voter forgot in a crash.
- The claim is the last step, after the members have been asked (`Arbiter`).

A claim can still outlast its command, if the arbiter's answer is lost. The other voter cannot tell that from a claim that was used. The command can be repeated, and the pair's next leader ends the claim.
Withdrawing it was not built: a late copy of the claim and a late withdrawal could together cancel a later attempt's.

**Test.** `VouchingTest.onlyOneOfAPairGoesOnAloneThoughBothReachTheDirectory`, `onlyOneSideOfACutGoesOnAloneIfTheDirectoryIsAPairToo`, `onlyOneOfAPairGoesOnAloneThoughBothReachTheirLearner`
and `aRefusalToGoOnAloneClaimsNothingAgainstTheOtherVoter`; `VouchTest.aLearnersPromiseOutlastsItsRestartAndEndsWithALaterCommit`.
