# A change of softness billed a paid top-up as overage

**Found by** a model, as a tester of 0.6.0.

**How it showed.** Work of 1,500 against 1,000 and a top-up of 500 had 500 of overage, and users started from zero.

**Cause.** Neither plain grants nor the counters of subjects moved to the new limit.

**Fix.** [The one rule for replaced limits](replaced-limit-rule.md) moves both.

**Cost.** It takes cluster format 7.

**Test.** `ReplacedLimitTest.noChangeWithinOnePeriodMakesOrLosesRoom`.
