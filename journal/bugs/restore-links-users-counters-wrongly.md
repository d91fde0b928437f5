# A restore carried a user's counter on where the cluster had not

**Found by** a model that compared random histories with their restores, on real processes.

**How it showed.** A limit for each user went from daily to monthly, came back soft on a later day, and was then replaced by a hard one. A user's `used` was 0 before the restore, and 50 after it.

**Cause.** A limit that went in an earlier period hands no counters on. The restore works those links out beside the ledger, and its copy lacked that rule.

**Fix.** `LimitHistory.continueCounters` has the rule too. It is still a copy, and that showed again within the hour. A fix in the ledger began to note where two counters were joined, and the restore did not, so 200 used and 100 of overage came back as 240 and 60. It now notes that too.

**Tests.** `restore-links-users-counters-wrongly` and `restore-repays-idle-subjects-counters-together`, in `testing/fixed-faults`.
