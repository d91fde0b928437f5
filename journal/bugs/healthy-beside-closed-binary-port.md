# Status is healthy beside a closed binary port

**Found by** a model that tested clocks and `status` on real processes.

**How it showed.** One of three nodes cannot be reached on its binary port, as behind a forgotten firewall rule. The other two answer `moving` for about a third of the workspaces. Yet every node is ready, and `status` says `healthy` and names no risk.

**Cause**, from reading the code. Nodes forward calls to the binary port, but `DeadLinks` watches only the heartbeats on the peer port.

**Fix.** `PeerPorts` greets each running peer's binary port every 5 s, and one port a second at most. After three failures `status` names both nodes. Heartbeats tell the peer too, and a node that most peers cannot reach gives up its leadership, as with an expired certificate.
It does not if most of their ports are closed to it as well, since repairs would then find no node to take a replica.

**Not chosen.** Reporting only failed forwards costs no connection, but an idle cluster would be `healthy` until its first calls failed.

**Cost.** Each node makes up to one more handshake a second. With more than five peers, a closed port takes a second for each peer to show.

**Tests.** `ClosedPortTest` and `PeerPortsTest`. On real processes every node then decided all 24 workspaces, and `status` said `degraded`.
