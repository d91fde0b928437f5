# A restore bills a scope twice if its logged commit had no answer

**Open.** No fix has been tried.

**Found by** a model, a tester of the fixes. A caller was cut off for 3 s while a split workspace was backed up. Its holds expired and it recorded the work. The old cluster billed 1,200 and the restored one 1,560, with no period named.

**Cause,** from reading. `WorkLog.billedAs` takes `op: commit` to mean that the key itself billed, but `log_lines` writes it before any answer. So the backup's open hold is committed beside its record, from a range that was copied later.

**To try.** Mark a line that had no answer, and take a record of the same amounts under its record key for the same work.

**Test.** The case `restore-bills-unanswered-commit-twice`, which is expected to fail.
