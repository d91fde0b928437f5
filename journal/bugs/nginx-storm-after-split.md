# Behind nginx.conf, one workspace's stall took all nodes out of service

**Found by** a model, the tester "t-clients".

**How it showed.** With 500 to 800 callers and a split that stalled for 3 s, about 200 calls of another workspace got 502.

**Cause.** Beyond 64 kept connections each waiting call needed a TLS handshake. Some passed the 1 s connect timeout, and one timeout takes a node out for 5 s.

**Fix.** nginx keeps 1,024 connections, and has every node a second time as a backup that is never marked as failed.

**Rejected.** `max_fails=0` alone would make a third of all calls wait a second for as long as one machine is off.

**Cost.** More idle connections to the nodes. When all are down, a call tries each twice.

**Tests.** `test_nginx_never_takes_every_node_out_of_service`.
