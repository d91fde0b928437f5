# The last paid period got no `final` alert

**Found by** a model, as a tester of 0.6.0.

**How it showed.** Nine customers left at their period's end for a plan without alerts. None of their last periods was announced.

**Cause.** An ended period was judged by the limit's present list.

**Fix.** Before a PUT changes the list, each period that has ended and is not yet final stores the old one.

**Cost.** It takes cluster format 7.

**Test.** `ReplacedLimitTest.aPeriodIsJudgedByTheListThatStoodAtItsEnd`.
