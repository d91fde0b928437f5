# A soft plan dropped a plain grant for good

**Found by** a model, as a tester of 0.6.0.

**How it showed.** The grant was gone after the change of plan, and resending it only replayed.

**Cause.** The grant stayed in the replaced limit, although its period had not ended.

**Fix.** [The one rule for replaced limits](replaced-limit-rule.md) moves what is unspent.

**Cost.** It takes cluster format 7.

**Test.** `ReplacedLimitTest.aPlainGrantStaysWholeWhileItsPeriodDoes`.
