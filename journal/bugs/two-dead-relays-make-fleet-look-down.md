# Two dead relays made a running fleet look down

**Found by** a model that tested the operator's tools, on 67 nodes.

**How it showed.** With both relays killed, `status` said for 50 s, with no sign of doubt, that 3 nodes were up. `remove` took a ready node.

**Cause.** A node whose relays are all silent waits 20 to 40 s before it calls the directory itself, which calls it down after 3 s.

**Fix.** The directory remembers which relays it gave each node. While they are all silent and that wait may last, the node is in doubt:
the figures are stale, so the nodes themselves are asked, and `remove` is refused.

**Not taken.** Counting such a node as up would hide a zone's outage from the brake on repairs. A shorter wait would send a whole
fleet to the directory at once.

**Cost.** A dead node whose relays died with it cannot be removed for about 46 s.

**Test.** `RelayTest.nodesBehindDeadRelaysAreNeitherCalledDownForSureNorRemoved`.
