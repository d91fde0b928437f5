# The examples called a new key repeated after a stall

**Found by** a model, a tester of the clients. It is what [the earlier fix](examples-say-repeated-in-outage.md) left.

**How it showed.** A reserve's answer outlasted its hold of 3 s, and the caller got 409 though nothing had been done. FastAPI also logged "response already started" for each settlement that timed out.

**Cause.** Every `allowed` whose hold had ended was taken for a repeat. The settlement's `Refused` went to a handler that answers.

**Fix.** For an expired hold the examples look up its record key, and answer 409 only if a stream was recorded. A refusal after the response is logged.

**Not taken.** Comparing `decided_at` with the request's start: a retry of the 503 would then get 409.

**Test.** `test_an_expired_key_is_no_repeat`, for both examples.
