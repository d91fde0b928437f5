# A restore took times to the minute as exact

**Found by** a model that tested the operator's tools. A spreadsheet had cut the log's times off at the minute. Work that followed a change of limit landed on the former one, as 100 used and 600 overage, and `restore` exited 0.

**Cause.** The reader kept a time's value and dropped its precision.

**Fix.** The reader notes each rough line. A change within the second or minute of rough work races it, by the rules for any race.
The restore also merges the logs with that work late, and with the rough changes and refunds late. It names each period whose bill or credit then differs.
That covers instants that no line has, such as a credit's expiry. The comparison alone would miss a limit that came and went within the minute.

Refusing all rough times was rejected, since they mostly change nothing. So was a wider `--clock-error`, which would affect every workspace.

**Cost.** With rough times, the backup's limits and holds are merged three more times. Its keys are not read again.
A time that was rounded up, or padded with zeros, cannot be recognised. Rolling windows are not compared.

**Test.** `RestoreRoughTimesTest`.
