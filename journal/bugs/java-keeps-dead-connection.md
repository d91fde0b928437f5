# One dead connection cut a Java client off from a healthy leader

**Found by** a model, the tester "t-clients".

**How it showed.** After a NAT dropped one connection's packets, nothing was allowed for 15 s.

**Cause.** Every ping and resend used that connection, and only the idle timeout replaced it. Nodes forward through the same code.

**Fix.** A connection that has owed answers for 2 to 3 s dials a second. If the node greets that, and the first is still silent half a second later, the first is closed.

**Rejected.** Closing on silence alone would put every call to a slow or paused node in doubt, and send an overloaded one all its clients again.

**Cost.** One more handshake for each silence.

**Tests.** `TallyhallClientTest.aSilentConnectionIsReplacedIfTheNodeGreetsANewOne`.
