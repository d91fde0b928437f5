# One failed TLS handshake broke Python's blocking client for good

**Found by** a model, a tester of 0.6.0.

**How it showed.** A client with one URL met a node that paused for 3 s. Half a minute later, its charges still ended `unknown` with `Bad file descriptor`.

**Cause.** A failed handshake leaves a socket with no descriptor. The connection was kept because no request had begun on it, and each later use failed before one could begin.

**Fix.** Any failure of an exchange closes its connection. The async client was not affected.

**Cost.** None.

**Test.** `test_a_failed_handshake_is_followed_by_a_new_connection`.
