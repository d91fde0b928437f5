# A crowd with no token on one node stopped other nodes' callers

**Found by** a model, the tester "guards". With one node's binary port full, other nodes could not forward to it.

**Cause.** Nodes forward over the callers' port, which kept no place for them, and a connection with no token could stay for ever.

**Fix.** A connection beyond the limit that greets with the forwarding token stays. One whose token is missing or wrong is closed after 15 s.
A crowd that also keeps all 256 places for refusals full can still delay a node's new connection.

**Tests.** `ConnectionLimitTest.aNodeStaysBeyondTheLimitAndFreesItsPlaceAmongTheRefused`.
