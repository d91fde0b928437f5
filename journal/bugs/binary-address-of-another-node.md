# A binary address that leads to another node looks healthy

**Found by** a model that tested the probe of peers' binary ports. It is open.

**How it showed.** A port mapping sent one node's binary address to another node. A third to a half of the charges stayed `moving` or `unknown`, while `status` said `healthy`.

**Cause.** A hello names the cluster, but not the node. So the probe takes any member's hello for the right one.

**What a fix needs.** The hello would have to end with the node's name or advertised address, for the probe to compare. Nobody has tried that yet.

**Case.** `testing/known-issues/cases/binary-address-of-another-node.py`.
