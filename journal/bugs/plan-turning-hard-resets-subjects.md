# A plan that turned hard gave every user a fresh budget

**Found by** a model, as a tester of 0.6.0.

**How it showed.** A user who had spent 1,000 was allowed 1,000 more in the same month. A new anchor or zone did the same.

**Cause.** Counters are stored under the limit's id, and the new limit has another.

**Fix.** [The one rule for replaced limits](replaced-limit-rule.md) links the counters.

**Cost.** It takes cluster format 7.

**Test.** `ReplacedLimitTest.aSubjectsCounterGoesOnWithItsHoldsAndRefunds`.
