# A restore billed a report whose take-back had no answer

**Found by** a model that tested [the fix before](restore-bills-an-estimate-that-was-taken-back.md) on real processes. Its author had named this as a lead.

**How it showed.** A backup had a hold with a report of 1,000 input tokens. The scope ended in an outage with a usage of 200 and 400 cached, which its spool then billed. A restore from its `log_lines` billed 1,000 and 400, and called that exact. Python and Node.js did the same with a usage below their floor.

**Cause.** The lines were lowered, but a restore bills the highest totals of the lines and the backup. They did not show the release, since the hold might yet expire and be billed.

**Fix.** Until such a bill is answered, the lines are a release and an unanswered commit. A restore already read that pair rightly: it releases an open hold and records the work, and keeps a bill that its backup has. If the hold had expired with no report, it now also keeps a resent report from billing the work again.

**Cost.** If the old cluster billed the higher report at an expiry after the backup, the restored one bills the usage, which is less.

**Tests.** `restore-bills-a-report-whose-take-back-had-no-answer.py`, `RestoreUnansweredTest`, and one in each client.
