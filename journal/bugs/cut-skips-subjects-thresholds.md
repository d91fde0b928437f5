# A cut skipped subjects' thresholds

**Found by** two models that tested 0.8.0 on real processes.

**How it showed.** A user with 450 of 1,000 was lowered to 500, by a PUT, an override or a plan. The alerts at 50% and 80% never came, and a user at or over the new size was denied with no alert at all.

**Cause.** A threshold was told only by the bill that crossed it, measured by the present size.

**Fix.** Each counter remembers what it has told, and is judged after each of its own changes. A limit keeps the terms of its last eight changes, and a counter is judged by each that it has missed. After a change, every range sweeps its rows for that.

**Cost.** A counter under a limit with alerts takes about 5 more bytes. A member's row now has its subject's name, with or without alerts. A change of such a limit logs one command for each 512 rows, and one more for each 32 KiB of alerts.

**Tests.** `AlertsFromStateTest`, `AlertsAgainstReferenceTest`, and `cut-skips-subjects-thresholds.py` and `users-threshold-is-never-sent-after-a-downgrade.py` in `testing/fixed-faults/`. [The design](../alerts-from-state.md) has the options.
