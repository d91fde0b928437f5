# A percentage that was added below a told one was never sent

**Found by** a model that gave the sequential reference its alerts.

**How it showed.** With `alert_at` of 80 and 85% used, a change to 50 and 80 sent nothing. The manual promises one `threshold` for each percentage that the work reaches.

**Cause.** A watch and a subject's counter remembered only the highest percentage that was told.

**Fix.** Both remember which ones were told (`ToldThresholds`). A watch of 0.8.0 is taken to have told its list up to that percentage, and it stores the set only once the list changes. No id of a whole workspace's alert changes.
Sending all the lower ones again under their old ids would have needed no state. But an id has the number of rearmings, so a threshold that had stayed reached could have come under a second id.

**Cost.** A subject's counter takes about a byte for each threshold that it has reached. At most 32 are remembered, so one that left the list can come again after 16 others have left too.

**Tests.** `AlertsFromStateTest.aNewThresholdBelowOneThatWasToldIsToldOnce` and `soIsASubjects`, also across the upgrade. The reference had the same gap, and now keeps a set.
