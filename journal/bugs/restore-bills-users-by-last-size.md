# A restore billed users by their last size

**Found by** a model that tested the operator's tools. Usage became overage after a later cut. Beside lost keys, the history also lost newer work.

**Cause.** A user's overage was repaid only once, at the end. Lines in doubt never entered the history.

**Fix.** It is repaid before each change, as far as the work until then goes. A line that is newer than every image enters the history.

**Cost.** None was found.

**Test.** `RestoredCustomersTest`. For the lost keys, `RestoreSubjectsTest` has `besideLostKeysAChargeStaysUsedAfterACut` and `besideLostKeysAChargeAfterTheBackupEntersTheHistory`.
