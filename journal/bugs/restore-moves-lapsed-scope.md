# A restore bills a lapsed scope in its reserve's period

**Found by** a model, the tester "b-restore". 0.4.0 has it too. Not fixed yet.

**How it showed.** A worker was frozen over the end of a day, so its hold expired and its work was recorded in the new day. The restore put it in the old one, with exit 0.

**Cause.** The manual says to log a scope's `decided_at`, which all clients take from the reserve.

**To try.** Have a scope that was recorded give the record's time, in all three clients and the shared scenarios.

**Case.** `testing/known-issues/cases/restore-moves-lapsed-scope.py`.
