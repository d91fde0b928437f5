# Expiring holds starved a scarce budget

- **Found by** a model, the tester `ledger`.
- **How it showed:** With nodes 200 ms apart and two small holds expiring a second, denials and records stayed undecided, and commits sent 20 s early ended `expired`.
- **Cause:** A pool was exact only until the next expiry, whatever its size, and a holder with an overdue hold answered no census. A commit that got `AGAIN` was refused, and its hold was then swept.
- **Fix:** Holders always answer, and say how much expires by when. Home denies what exceeds the pool plus that. A commit or record is judged once the pool counts no hold that was overdue when it began to wait, and its leader goes on with it after answering `unknown`. Making overage from the same bound as denials was rejected: the shortfall would have counted holds that had expired before the call.
- **Cost:** Two optional fields in escrow messages, from cluster format 5. Such a commit or record gets `unknown` where it got `busy`. [A later fix](waiting-commit-lost-with-its-leader.md) keeps the commit through a change of leader. An amount that the expiring holds could make fit still waits. The Spin model has no time, so its rules are unchanged.
- **Test:** `SlowJudgementTest.anOverdueHoldHoldsUpOnlyTheDenialsThatItCouldChange` and `aCommitThatCameInTimeIsBilledHoweverLateItIsJudged`.
