# `restore --limits` turned off what `limits import` kept

**Found by** a model that tested the operator's tools on real processes.

**How it showed.** The very file that had been imported lost `rollover` and `alert_at` in a restore, and a new limit ignored its workspace's anchor.

**Cause.** When an empty field came to keep its value, this file alone was left with the old meaning, since a row says all that a limit was in the end.

**Fix.** A row is filled in as an import fills it. One with another period is a replacement, and keeps nothing.

**Cost.** None.

**Tests.** `RestoreChangesTest.aRowOfLimitsKeepsWhatItLeavesOutAsAnImportDoes`.
