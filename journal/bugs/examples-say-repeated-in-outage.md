# The examples called first requests repeats in an outage

**Found by** a model, the tester "t-clients".

**How it showed.** About a quarter of the gateway's requests got 409, though none had a key.

**Cause.** `voided` was mapped to 409, but the client's own finish-only resend voids a key whose first attempt was lost.

**Fix.** `voided` is a 503, and only a caller that sent a key can get 409. FastAPI's `/count` also no longer charges for a request that it rejects with 422.

**Cost.** None.

**Tests.** `test_a_voided_key_is_no_repeat`, for both examples.
