# A zone shrank a lifetime plan for good

**Found by** a model, as a tester of 0.6.0.

**How it showed.** A lifetime pack of 1,000 had 200, since the last month's usage came off it.

**Cause.** A lifetime limit never gets the zone, so the two limits seemed to differ by a move.

**Fix.** [The one rule for replaced limits](replaced-limit-rule.md) needs the same `period` and `every`.

**Cost.** It takes cluster format 7.

**Test.** `ReplacedLimitTest.periodsOfAnotherLengthShareNoSize`.
