# nginx in front kept calling a node that was not serving

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** With one node of three cut off, 30 of 90 calls through `deploy/nginx.conf` got `busy`, for as long as the cut lasted.

**Cause.** nginx has no health checks, and must not try another node after a 503, which may follow a charge.

**Fix.** nginx sends `If-Serving`. A node that would fail `/health/serving` does nothing and answers 412, and nginx goes on to the next. The eighth try lacks the header, so that a cluster in which nobody serves still gives its own answers.

**Cost.** A call that meets such a node takes one more round trip, and seven more if no node serves.

**Tests.** `test_nginx_passes_over_a_node_in_an_outage_of_its_own`, and `nginx-keeps-calling-a-node-that-is-not-serving.py`.
