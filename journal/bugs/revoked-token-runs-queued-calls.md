# Pipelined calls ran long after their token was revoked

**Found by** a model, the tester "guards". A write behind unread answers ran 100 s after the revocation, and made a new admin token.

**Cause.** The token was judged when the headers arrived, and that verdict was kept until the request ran.

**Fix.** `HttpExchange` keeps the token's hash, and judges it again when the request runs. That costs one more look-up in a map.

**Tests.** `SecurityTest.aCallIsJudgedWhenItRuns`.
