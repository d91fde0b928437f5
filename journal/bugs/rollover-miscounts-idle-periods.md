# Five idle periods rolled over as six

**Found by** a model that tested 0.6.0 with hourly periods on Lord Howe Island.

**Cause.** Idle periods were counted by their mean length. Comparing random histories with and without an outage then showed that an old period's holds could also call back what idle periods had rolled over.

**Fix.** The leader walks the calendar, up to 2,048 periods of a gap for each command, and a period lends only its own. See [the shared story](credit-ends-before-earlier-hold.md).

**Test.** `DueOrderTest.idlePeriodsAreCountedByTheCalendar`.
