# A proxy that closed connections passed for a stopped original

**Found by** a model, the tester "identity", after the first fixes for 0.5.0.

**How it showed.** Two nodes of three were cut off by a proxy that accepted connections and closed them. Their snapshots, started beside the third, took over at once. All 24 keys were decided twice, and 24 charges were lost.

**Cause.** `PeerLink` reported every end of a connection alike, and `CopyCheck` and `AddressClaims` took that for a refusal, which needs no majority. With epoll, a blackhole route or a local firewall rule also fails as a `ConnectException`.

**Fix.** A loss says whether the connection was refused (`Network.Loss`), which only ECONNREFUSED is. Anything else counts as silence. Elections still react to every loss.

**Cost.** Where a proxy goes on listening for a stopped node, a move takes 30 s, and a majority's move needs a `vouch`.

**Test.** `FolderCopiesTest.closedConnectionsHandNoMajorityToCopies` and `PeerNetworkTest.aConnectionThatIsAcceptedAndClosedIsNoRefusal`. Half of the simulation's partitions beside copies now close connections.

A real refusal [proved no more](copies-beside-refusing-firewall.md).
