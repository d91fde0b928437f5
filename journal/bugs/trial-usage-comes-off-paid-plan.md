# A lifetime trial's usage came off the first paid month

**Found by** a model, as a tester of 0.6.0.

**How it showed.** With an anchor the month had 100, and without one it had 1,000.

**Cause.** A lifetime limit never gets the anchor, so the two limits seemed to differ by a move.

**Fix.** [The one rule for replaced limits](replaced-limit-rule.md) needs the same `period` and `every`.

**Cost.** It takes cluster format 7.

**Test.** `ReplacedLimitTest.periodsOfAnotherLengthShareNoSize`.
