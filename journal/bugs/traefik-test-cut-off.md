# A test through Traefik lost its answer's body

**Found by** CI, once, on an overloaded machine.

**How it showed.** The mock application had answered 200, but the test got the headers and no body.

**Cause.** This is a guess that was not reproduced. The mock sent its headers first and gave no length, so Traefik streamed them on. Go's server then closes the request's body, and a proxy that has not yet read its end drops the connection.

**Fix.** The mock gives a length and answers in one write. The test asserts what it did before.

**Test.** `testing/gateways/test_proxies.py`.
