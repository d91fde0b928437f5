# A restore mixed up the lives of a workspace before and after a purge

**Found by** a model that tested the operator's tools on real processes.

| How it showed | Cause |
|---|---|
| A customer signed up again after a purge that the backup had under way. The restore silently left the customer out, or refused everything if there was work. | Versions begin again at 1, so the new lines looked as if the backup had them. |
| The restore crashed on a purged customer's stream. | The backup still had the expired key, whose meter no limit named any more. |
| An old take-back stopped the restore. | Its grant was left out as being from before a purge, and the take-back was not. |

**Fix.** `PurgedLife` decides once for each workspace where its present life begins. Earlier lines of every kind are left out before anything else reads them, and so are the images if they are from before. It replaces a rule that knew only the lines of single limits.

A PUT during a purge calls it off, and the usage must then stay. So `Purge` takes it to have ended only if no call came sooner than that is possible, and there is a clear sign. The signs are a version that begins again, work that only the default plan can have admitted, and a first PUT well after an end that the backup gives. If there is no sign either way, the restore names the workspace.

**The first fix failed.** A second model broke it in three ways on real processes:

- It ordered a purge and the next PUT by their times alone. With one clock 300 ms behind, it threw away the usage of a customer who had never been purged, which was worse than the bug.
- It cut the log at the first bill or PUT, and so dropped credit that was bought before that.
- It judged only the first PUT, whose version says nothing if its name is new.

A third model broke the second fix three times. A deletion that was sent again late in the purge passed for a line of the new life. A second purge was judged by the versions of the first life. A logged release outranked a version that showed the purge to be called off. Each purge is now judged by its own life's lines, and by versions before anything else.

**Wrong guesses.** We first meant to go by the time alone, but an outage delays a purge's stages. We also took a lost home's time for that of its holders' images.

**What is left.** The refusal in `testing/fixed-faults/restore-refuses-return-after-two-purges.py` had another cause than we thought. The version 1 after the second purge was taken as proof that the first had ended. A purge that the workspace's next version called off in time is now never taken to have ended.
If the PUT that called a purge off is missing from the log, and no work followed for a day, the customer looks like a new one on the default plan. If a whole life lay after the backup, a later export does not know that it lacks that life's periods.

**Tests.** `RestorePurgesTest`, and the seven cases about a purge in `testing/fixed-faults`.
