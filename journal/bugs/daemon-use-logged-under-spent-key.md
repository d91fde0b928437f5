# Python logged a daemon thread's last `use` under a key that was spent

**Found by** a model, a tester of the clients' fixes.

**How it showed.** The line had the hold's key, which the exit had just committed. Made again, it got `mismatch`, or replayed the commit: 1,570 done, 1,000 billed.

**Cause.** That one line was written by hand, and was no `Bill`.

**Fix.** It is a record under a random key, and is in `log_lines` too.

**Rejected.** Counting it and giving up on the scope: that would only log a commit which the exit was about to send.

**Test.** `test_a_daemon_threads_use_after_the_last_bills_is_logged_as_a_new_record`.
