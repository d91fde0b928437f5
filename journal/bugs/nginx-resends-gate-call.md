# The balancer resent a call of the gate

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** One call for 100 went through deploy/nginx.conf while its node died, and was billed twice.

**Cause.** The gate charges on a GET, which nginx takes for a read.

**Fix.** The gate is sent once, like [every PUT and DELETE](nginx-resends-change-of-workspace-with-slash.md).

**Cost.** The call that finds a node dead gets 502.

**Tests.** `test_nginx_resends_only_reads`.
