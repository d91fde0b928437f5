# A restore billed a lapsed scope in its reserve's period

**Found by** a model, the tester "b-restore". 0.4.0 has it too.

**How it showed.** A worker was frozen over the end of a day, so its hold expired and its work was recorded in the new day. The restore put it in the old one, with exit 0.

**Cause.** The manual said to log a scope's `decided_at`, which all clients took from the reserve.

**Fix.** `decided_at` is that of the scope's last bill. That alone is not enough: a scope that is settled and goes on has two bills, perhaps in two periods, and no one time is right.
So a scope also gives a line for each call. `restore` names a line that has its hold's time though the backup shows a later record, and one that may be a commit or a record under different limits.

**A fix that overcharged.** Work behind an unanswered call has no key yet, since that depends on the answer. The first version added it to that call's line. A tester showed that the client's own resends
then billed it again, 110 for 70, and that a release's line added the whole hold, 1,040 for 40. Now reading the lines gives that work a key that the call cannot take, and the client keeps to it.
Skipping keys always was rejected: a log with one line for a scope's total relies on the next one.

**Not taken.** Naming such a record only if a period ended before the newest line. The record can be later than every line, and the plan has no clock.

**What no restore can see.** If the backup has nothing of the key, one line for two bills, or with an older client's time, is the very log of a scope that committed once.

**Cost.** A log of an older client can stop a restore, if a hold had ended in the backup and its record had not been made.

**Test.** `test_a_scope_logs_each_call_as_the_cluster_has_it` for each client, "waiting work is logged as it will be recorded" in their unit tests, and `RestoreDoubtsTest`.

**Checked** by a model that did not write this. It holds: one line has one time, and the backup has no other.
