# Python's `take_back` answered with a random key

**Found by** a model, a tester of 0.6.0.

**How it showed.** A take-back ended `unknown`. Resent with the answer's key, it got `not_found`, and the credit stayed.

**Cause.** A call had one key, for both its answer and its `Idempotency-Key` header.

**Fix.** The two are apart, and a take-back answers with the grant's key, as in TypeScript.

**Cost.** None.

**Test.** `test_a_take_back_answers_with_the_key_that_resends_it`.
