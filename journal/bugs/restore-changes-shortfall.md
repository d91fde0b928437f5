# After a restore, a resent commit gave another shortfall

**Found by** `RestoreDifferentialTest`, which counted the differences and let them pass. It was a known issue.

**Cause.** The restore reckoned each shortfall from the order of the lines. That is the order of the reserves, and no line says what was held.

**Fix.** A line may have the `shortfall` that its call was answered with, and scopes put it in theirs. A caller that never got an answer has none to contradict.

**Why a log without it cannot be mended.** Under a limit of 1,000, a hold is open while 5 are recorded, and then commits 1. If it held 1,000 the record's shortfall was 5, and if it held 1 there was none.
The logs and all totals are the same. So nearly every record or commit beside a hold is undetermined. To stop the restore for them would stop every restore of a log that follows the manual of 0.4.0,
whose bills are exact. To refuse their resends would break the promise that a logged key replays. They keep the reckoned shortfall.

**Test.** `RestoreDifferentialTest` demands the first shortfall of every line that names its call. Each of 9 seeds failed without the fix.

**Checked** by a model that did not write this. It holds: the two histories leave the same backup and logs. No bill depends on it.
