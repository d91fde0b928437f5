# A new leader did not tell home of an overrun

Release 0.8.0 [keeps no room for overruns](../no-room-for-overruns.md) in a split workspace, which replaced what follows and its tests.

**Found by** a model that tested the fixes of [calls behind expired holds](calls-wait-behind-expired-overruns.md) on real processes.

**How it showed.** A third range was away, and a stream's last report came while home's leader was paused. The stream's range then changed its leader, and the hold expired in a freeze. Later charges took its room, so 420 to 4,620 of 10,000 became overage.

**Cause.** A range told home of its overruns only after a report, and that duty lay in the old leader's memory.

**Fix.** A new leader takes it up, as it does pending claims. A single message would not have done, since home may have no leader just then.

**Tests.** `DueOrderTest.aNewLeaderTellsHomeOfAnOverrunThatItMissed`, and `testing/fixed-faults/new-leader-does-not-tell-of-overrun.py`.
