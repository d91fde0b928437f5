# A restore billed a report that its scope had taken back

**Found by** a model that tested the clients on real processes.

**How it showed.** A scope with a spool reported 1,000 tokens while its JVM exited, and was then billed its usage of 600. A restore from its `log_lines` billed 1,000. Python and Node.js did the same with a usage below their floor.

**Cause.** The scope left the record after its release to the spool. So its lines kept the higher report, and showed neither the release nor the record. They did the same without a spool while the take-back had no answer.

**Fix.** The scope makes that record itself, and the spool gets it only if that fails. Once the hold is known to be released, the lines are the release and the record. Until then, no running report in them is above the final totals.

**Cost.** Such a scope may wait one more second for its bill. A release with no answer needed [a further fix](restore-bills-a-report-whose-take-back-had-no-answer.md).

**Tests.** `restore-bills-an-estimate-that-was-taken-back.py`, the check of every scope's lines in `test_random_scopes.py`, and `ExitUnderAStreamTest`.
