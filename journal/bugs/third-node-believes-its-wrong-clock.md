# A joining node believed its own wrong clock

**Found by** a model, the tester "history".

**How it showed.** A third node joined with its clock two hours ahead, was given ranges, and expired their holds.

**Cause.** Any node that knew of fewer than two others believed itself, and then defended that time.

**Fix.** Only a node that is some group's only voter believes itself. Any other needs a peer's word, and by [the one rule](../clocks.md#the-rule) no
time is defended.

**Cost.** A second node whose clock differs from the first's is not ready until one is set, or a third joins.

**Test.** `MajorityClockTest.aJoinerThatKnowsOfOneNodeOrNoneDoesNotBelieveItself`; in the simulation a machine may join with a wrong clock.
