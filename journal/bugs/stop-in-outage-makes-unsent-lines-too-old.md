# A stop in an outage made unsent lines too old

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** 100 of 100 lines were rejected as `too_old` after 30 hours, though every connection had been refused.

**Cause.** A batch is dated on disk for as long as its call lasts, and a call kept trying for 30 s.

**Fix.** No batch is dated until a node says that it serves, a call tries each address once, and a SIGTERM waits up to 5 s for the calls under way.

**Cost.** One health check a second.

**Tests.** `LogFollowerTest.noLineGrowsOldWhileNoNodeServes`, and `stop-in-outage-makes-unsent-lines-too-old.py`.
