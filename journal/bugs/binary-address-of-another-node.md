# A binary address that led to another node looked healthy

**Found by** a model that tested the probe of peers' binary ports.

**How it showed.** A port mapping sent one node's binary address to another node. A third to a half of the charges stayed `moving` or `unknown`, while `status` said `healthy`.

**Cause.** A hello named the cluster, but not the node. The probe took any hello for the right one, even another cluster's.

**Fix.** From protocol version 4, a node's hello ends with its name. `PeerPorts` counts a port as [closed](healthy-beside-closed-binary-port.md) if another node or cluster greets there. So `status` names the node, and it hands over its leadership.
Callers of earlier versions get the same bytes as before, and a hello without a name is believed.

**Not taken.** The advertised address could have stood in for the name. But two nodes that were given the same address by mistake would then both pass.

**Cost.** Anyone who can greet a node learns its name. An address that leads to a node of 0.6.0 is not found until that is upgraded.

**Tests.** `PeerPortsTest.aPortThatLeadsToAnotherNodeOrClusterIsClosedButOneOfRelease06IsNot` and `ofTwoNodesThatAdvertiseOneAddressOnlyItsOwnerIsOpen`; `FramesTest.aNodeTellsItsNameOnlyFromVersion4`.
On real processes, `testing/fixed-faults/binary-address-of-another-node.py` had all 24 charges decided, and `status` said `degraded`.
