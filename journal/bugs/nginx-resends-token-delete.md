# nginx.conf resent a token's DELETE

**Found by** a model, the tester "t-clients".

**How it showed.** The connection broke after a revocation, and the operator was told that no such token existed.

**Cause.** Resends were off only for limits' paths.

**Fix.** They are off for tokens' paths too.

**Cost.** Such a call fails with 502 if the first node is down.

**Tests.** `test_nginx_resends_no_put_or_delete` checks every PUT and DELETE of the OpenAPI file.
