# A restart with a wrong clock beside a dead node stopped every range

**Found by** a model, the tester "time".

**How it showed.** A node whose clock was 2 s ahead was restarted cleanly while another was dead. Nothing was decided, and `status` named no range.

**Cause.** The restarted node had forgotten how wrong its clock was, and judged the leader by it.

**Fix.** Peers remember each other's error, and tell it back. The restarted node's clock less that error is a vote that does not rest on the peer's
clock. If the clock was changed to another wrong time meanwhile, it is a tie.

**Not taken.** Believing the one node that has the time: it may have been suspended meanwhile.

**Cost.** None.

**Test.** `AgreedTimeTest.aWrongClockRestartsBesideADeadNodeWhetherOrNotItIsSetMeanwhile`.
