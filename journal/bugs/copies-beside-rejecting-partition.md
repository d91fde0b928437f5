# A proxy that closed connections passed for a stopped original

**Found by** a model, the tester "identity", after the first fixes for 0.5.0.

**How it showed.** Two nodes of three were cut off by a proxy that accepted connections and closed them. Their snapshots, started beside the third, took over at once. All 24 keys were decided twice, and 24 charges were lost.

**Cause.** `PeerLink` reported every end of a connection alike, and `CopyCheck` and `AddressClaims` took that for a refusal, which needs no majority. With epoll, a blackhole route or a local firewall rule also fails as a `ConnectException`.

**Fix.** A loss says whether the connection was refused (`Network.Loss`), which only ECONNREFUSED is. Anything else counts as silence. Elections still react to every loss.

**Cost.** Where a proxy goes on listening for a stopped node, a move takes 30 s, and a majority's move needs a `vouch`.

**Test.** `FolderCopiesTest.closedConnectionsHandNoMajorityToCopies` and `PeerNetworkTest.aConnectionThatIsAcceptedAndClosedIsNoRefusal`. Half of the simulation's partitions beside copies now close connections.

## What remains: a firewall that refuses

A firewall that answers for a running node with a reset, or with "port unreachable", still forks the cluster if a majority's copies are started behind it. That was shown on real nodes.

No rule can prevent that and also let a majority move unaided. Copy the folders of two nodes of three, and start the copies. In one history the originals stopped at the moment of the copy. In the other
such a firewall cut them off at that moment. The copies and the third node have the same disks and get the same packets in both. The first is a move and must go on, so the second does too.
The originals cannot hold back either: two of three is an ordinary majority.

| Option, not built | Why not |
|---|---|
| A refusal never replaces the majority | It closes the hole. But every move of a whole cluster, and every new port for one node or two, would wait for an operator |
| A refusal counts only for a folder that was stopped cleanly | It stops snapshots of running nodes, but not copies made during an earlier stop. A cluster that crashed would need an operator to move |

A model that did not write this argument has checked it. It shows only that the fix has a price: the first option closes the hole, and is still to be built.
