# Of two equal survivors, a salvage took the damaged one

**Found by** a model, the tester "t-ops", on real nodes.

**How it showed.** All 240 keys were lost, though a sound node with as long a log was running.

**Cause.** A tie went to the first name.

**Fix.** It goes to a replica with all its keys, and then to one with a sound log.

**Test.** `SalvageSourcesTest.ofSurvivorsWithEqualLogsASoundOneIsTaken`.
