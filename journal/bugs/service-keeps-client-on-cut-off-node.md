# Callers behind a Service stayed on a node that was cut off

**Found by** a model that tested release 0.6.0 on real processes.

**How it showed.** For as long as the cut lasted, clients got `busy`, while a new connection to the same URL was served.

**Cause.** A Service keeps only new connections from an unready pod, and the node ended kept ones only when it stopped.

**Fix.** A node that has been cut off for 10 s, and so doubts its tokens, answers with `Connection: close`, and sends GOAWAY on gRPC.

**Cost.** While no node can decide, each busy HTTP connection makes a handshake every 2 s, and each gRPC one every 10 s.

**Tests.** `test_in_an_outage_a_node_sends_its_callers_elsewhere`.
