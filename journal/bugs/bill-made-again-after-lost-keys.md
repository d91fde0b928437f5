# A stored bill was billed twice after a restore that lost keys

**Found by** a model, a tester of the operator's tools.

**How it showed.** A scope's record of 700 got through, its answer was lost, and `close` threw the bill. After `restore --skip-damaged-keys`, the manual's `make_again` billed it again: 1,400 for 700.

**Cause.** A bill had no time, so the client stamped it with the present. That is what gets an unknown key past the guard for lost keys.

**Fix.** Every bill has the time before which no call billed its work, in the exception and in the log. The recipe passes it to the commit and to the record that may replace it, since an earlier run of the recipe may have made that record.
Java lacked the time on two kinds of bill only. With it a commit's `not_found` shows that the work is unbilled, so the recipe now records that work.

The time is text in Python and TypeScript, so that programs that store bills as JSON go on working. It is optional, and Python leaves it out of comparisons. A bill without it is made as before.

**The example gateway** had the same fault in `recover`, and gave up on `not_found`. Its log now has each stream's time, and it follows the recipe. What it cannot bill it names on standard error and keeps in its log, as before.
The FastAPI example makes no bill again.

**Not taken.** Sending no time, which a cluster refuses only where keys were lost. It would bill twice after the retention, or if the restore had the scope's total under the hold's key.

**Cost.** After any restore, an older bill whose key the cluster lacks gets `too_old`, even if no key was lost. Such a record used to be billed. The manual says when to make it with the present time.

**Tests.** `test_a_bill_whose_key_may_be_lost_is_not_made_again`, `test_a_stream_is_recorded_from_the_log_unless_its_key_may_be_lost`, and each client's tests of what closing throws.
