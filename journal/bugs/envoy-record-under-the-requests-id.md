# A record under its request's id was never billed

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** Twenty requests were charged on arrival, and recorded 500 tokens each under the same id. None of the 10,000 was billed.

**Cause.** Both calls got the same key, so the record was a `mismatch`, which Envoy never reads.

**Fix.** A record's key is the id, `:record` and its meters, so one request can also have records of different meters. An id with a slash, or with no room for that, is hashed.

**Cost.** A record that is sent to a node of 0.6.0 and then again to a newer one has two keys. Envoy never sends one again.

**Tests.** `GateTest.eachRecordOfARequestHasAKeyOfItsOwn` and `test_a_request_is_charged_and_recorded_under_one_id`.
