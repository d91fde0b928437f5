# A Python scope that ended after the last bills was neither billed nor logged

**Found by** a model, the tester "clients", by reading.

**How it showed.** A `reservation` on a daemon thread never called `use`, so the exit released its hold. The block then succeeded, and the interpreter ended while its record was on the way.

**Cause.** Only `use` looked at whether the last bills were over. Such a block comes to owe its whole hold by ending.

**Fix.** It logs the bill, with its key, and then sends it. Making a logged bill again is safe.

**Not taken.** Ending the thread, as `use` does: a later `atexit` hook that joins it gets the bill through today.

**Cost.** An error in the log for a bill that may well get through.

**Test.** `test_a_daemon_threads_scope_that_succeeds_after_the_last_bills_is_logged`.
