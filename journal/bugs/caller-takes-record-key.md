# An example's caller could take its own stream's record key

**Found by** a model, the tester "leads".

**How it showed.** After a request with `Idempotency-Key: record:<hash>`, a stream whose hold expired was not billed: 201 tokens delivered, 1 billed.

**Cause.** Both examples used the caller's header as the hold's key, in the same space as record keys.

**Fix.** They put `chat:` before it. Every client's scopes refuse a key that begins with `record:`.

**Cost.** The examples take keys of up to 250 bytes.

**Tests.** `test_a_caller_cannot_take_the_record_key_of_its_stream` for both examples; `test_a_scope_cannot_take_a_record_key`.
