# A stored webhook on port 0 stopped an upgraded node

**Found by** a model that tested the fixes for 0.7.0 on real processes. No release had the fault.

**How it showed.** The node exited while it started.

**Cause.** The check of URLs had become stricter, and it also runs on stored ones.

**Fix.** The check takes port 0 again, as it did in 0.6.0.

**Cost.** None.

**Tests.** `WebhookTest.aUrlThatAnEarlierReleaseStoredIsStillRead`.
