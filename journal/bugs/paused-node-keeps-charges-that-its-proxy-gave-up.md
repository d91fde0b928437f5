# A paused node kept charges that its proxy had given up

**Found by** a model that tested release 0.8.0 on real processes.

**How it showed.** Ten pauses of 4 s left 9 to 21 requests billed whose gRPC calls had been cancelled. It also showed behind Traefik.

**Cause.** A node that woke handled the leader's answer before it read the proxy's socket, so the proxy still seemed to wait.

**Fix.** A charge under the node's own key that has taken over 2 s is refunded. One that has taken over 100 ms waits 2 ms more, in which the sockets are read.

That alone still left 18 of 500 cancelled gRPC calls billed, because the library queues answers, and a pause often falls between that queue and the socket. So a gRPC connection notes when each write to its socket begins. An allowed call is refunded if that write came after its deadline, or if it was cancelled first. Looking at the time after the write would not do, since a pause may then have followed an answer that was heard.

**Cost.** Those 2 ms. An HTTP call has no deadline, so a pause between the last look and the write left its request billed, until [the log withdrew it](gate-keeps-a-charge-whose-answer-is-lost.md).

**Tests.** `GateTest.afterAPauseAChargeIsRefundedIfItIsLateOrItsProxyTurnsOutToHaveLeft`, `paused-node-keeps-charges-that-envoy-gave-up.py` and `paused-node-keeps-charges-that-traefik-gave-up.py`.
