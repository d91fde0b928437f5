# The blocking Python client outlasted its timeout

**Found by** a model, the tester "outside".

**How it showed.** With a timeout of 3 s, a slow look-up made a charge take 20 s, and a trickling reply 25 s.

**Cause.** The caller's own thread sent the request. httpx bounds each read, but not their sum or the look-up.

**Fix.** The caller only waits, until its deadline: see [sigterm-exit-hangs-blocking-client](sigterm-exit-hangs-blocking-client.md). A request that is ready only after its deadline is not sent. The async client bounds httpx likewise.

**Cost.** As in that fix.

**Tests.** `test_a_blocking_call_ends_although_its_request_does_not`.
