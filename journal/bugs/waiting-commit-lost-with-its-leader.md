# A waiting commit was lost with its leader

- **Found by** a model, which listed it as left open by [the earlier fix](expiring-holds-starve-decisions.md).
- **How it showed:** A commit came in time and waited for a scarce budget. Its range changed leader between two claims, the new leader expired the hold, and the resend got `expired`.
- **Cause:** Only the leader's memory knew of the commit.
- **Fix:** When a commit that came in time comes out short, apply keeps it with its hold, and nothing else may end that hold. Each leader takes up the kept commits that no attempt is working on. A commit that cannot become a claim yet is logged by itself. A split no longer waits for commits, since they move with their holds.
- **The first fix stalled.** A new leader left a kept commit alone while any commit had its key, even a resend that only waited for it, so steady resends kept it waiting for ever. The differential test of restores found that at seed 2103. An attempt that finds a kept commit now takes it up (`resendsOfAWaitingCommitDoNotKeepANewLeaderFromIt`).
- **Rejected:** Reviving an expired hold for a commit whose `first_sent_at` is early enough. `expired` is final, and the budget may have been spent again. Putting off expiries after an election breaks the second within which budget is free again. So a commit that reaches no range's log before the expiry still gets `expired`, and the clients then bill it by `record`.
- **Cost:** A new kind of item in images, from cluster format 5, and about 160 bytes for each waiting commit. Its attempt gets `unknown` at a split or a change of leader, where it was started again unseen.
- **Tests:** `SlowJudgementTest.aWaitingCommitOutlivesItsLeader` and `aCommitThatASplitKeepsBackOutlivesItsLeader`.
