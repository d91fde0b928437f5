# A crowd with no token on one node stopped other nodes' callers

**Found by** a model, the tester "guards". With one node's binary port full, other nodes could not forward to it.

**Cause.** Nodes forward over the callers' port, which kept no place for them, and a connection with no token could stay for ever.

**Fix.** A connection beyond the limit that greets with the forwarding token stays. One whose token is missing or wrong is closed after 15 s.

**The places for refusals.** A node needs one of those 256 to show its token, and a refused caller kept its place for 5 s. Beside 800 callers that connected again
after a second, on a port for 200, 29 of 100 connections with the forwarding token got in. Forwarded charges were still decided within 10 s, by resends.
Now, when the places run out, every refused connection that has greeted is closed, and 100 of 100 got in.
The cost is that such a caller may be closed before it hears `busy`, and that the node shakes hands with more of the crowd.

**Connections that never greet** kept their places until 0.7.0. Closing the older half, greeted or not, was dropped because a fast crowd would then close a far node's connection during every handshake.
Now, once over half of the places are silent, a newcomer takes the place of the oldest one from the host that has most. The place passes at once, since a crowd that reconnects would win any that was merely freed.
A node that shares the crowd's address, as behind one proxy, has at least 128 newcomers' time to greet.

**Tests.** `ConnectionLimitTest.aNodeStaysBeyondTheLimitAndFreesItsPlaceAmongTheRefused`, `refusedCallersThatHaveGreetedGiveWayOnceThePlacesRunOut` and `aCrowdThatNeverGreetsLeavesANodeAWayIn`.
