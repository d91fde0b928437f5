# Both voters of a pair went on alone

**Found by** a model, the tester "identity". The runbook only said never to do it.

**How it showed.** A partition split two voters. Through each, `status` advised `vouch --alone`, and both were run. 24 of 24 keys were decided twice; after the healing one node stopped and its charges were gone.

**Cause.** Each side sees what a true survivor sees. No rule that both apply alone can let a survivor go on and refuse these two.

**Fix.** A third party decides (`PairArbiter`).
- A range first commits its claim in the directory. The first claim stands until the range has a leader in a later term. This waits for format 5.
- If the directory does not answer, a learner that both voters know of will do. Both must ask it already, and it tells the second of the first's new membership.
- The directory, as a pair without a learner, has nobody. Only its voter with the lower id may go on. `status` advises accordingly.

**Not taken.** Removing the other voter from the cluster as the claim: a refused `vouch` would have changed something for good. A majority of the cluster's nodes: in the usual case, two of four are left.

**Cost.** If the directory is a pair without a learner and the voter with the lower id is lost, only a salvage is left. So it is for a pair without a learner whose directory is lost.

**What is left.** The learner keeps no record of being asked. With the directory down, two voters that both reach the learner but not each other can both go on, if the learner hears of neither's new membership before it has answered the other.
It is enough that one of the two cannot reach the directory: that one asks only the learner, and never sees the other's claim. The known-issues case `both-of-a-pair-go-on-alone` showed that in 3 runs of 4, with the directory up.

**Test.** `VouchingTest.onlyOneOfAPairGoesOnAloneThoughBothReachTheDirectory` and `onlyOneSideOfACutGoesOnAloneIfTheDirectoryIsAPairToo`.
