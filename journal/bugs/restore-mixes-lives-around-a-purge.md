# A restore mixed up the lives of a workspace before and after a purge

**Found by** a model that tested the operator's tools on real processes.

| How it showed | Cause |
|---|---|
| A customer signed up again after a purge that the backup had under way. The restore silently left the customer out, or refused everything if there was work. | Versions begin again at 1, so the new lines looked as if the backup had them. |
| The restore crashed on a purged customer's stream. | The backup still had the expired key, whose meter no limit named any more. |
| An old take-back stopped the restore. | Its grant was left out as being from before a purge, and the take-back was not. |

**Fix.** `PurgedLife` decides once for each workspace where its present life begins. Earlier lines of every kind are left out before anything else reads them, and so are the images if they are from before. It replaces a rule that knew only the lines of single limits.

A PUT during a purge ends it, and the usage must then stay. So a new life needs two signs: the first call comes after the purge can have ended, and its version begins again, or it is work that only the default plan can have admitted.

**Wrong guesses.** We first meant to go by the time alone, but an outage delays a purge's stages. We also took a lost home's time for that of its holders' images, which would have thrown away a present life's usage.

**What is left.** If the first PUT is of a new name and the purge's end is not in the backup, the restore takes the purge to have been ended. If a whole life lay after the backup, a later export does not know that it lacks that life's periods.

**Tests.** `RestorePurgesTest`. The crash has only its case, `testing/fixed-faults/restore-crashes-on-stream-of-purged-customer.py`, since it needs a key that has expired and is still in a file.
