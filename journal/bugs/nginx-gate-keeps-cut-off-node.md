# nginx kept asking a node that was cut off

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** Two nodes of three could decide, and 20 of 60 users got 503.

**Cause.** nginx went to the next node only after an error or a timeout.

**Fix.** It also does after a 503 or 504. Every try has the same key.

**Cost.** A user whom no node can serve waits up to 7 s for the last try to begin, and not 5.

**Tests.** `test_nginx_passes_over_a_node_that_cannot_decide`.
