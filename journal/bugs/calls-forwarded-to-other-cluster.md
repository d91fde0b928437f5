# A node forwarded calls to another cluster

**Found by** a model, the tester "identity", at 0.4.0.

**How it showed.** A node was drained and removed, and its machine was used to try out a restore on the usual ports. A live node went on forwarding to
that address: 7 of 24 resent keys were decided twice, and 200 of 480 acknowledged charges were not in the live cluster. There was no fault.

**Cause.** The binary hello named no cluster, and a route is kept until an answer corrects it. The other cluster's answers corrected nothing.

**Fix.** A node's hello names its cluster, and the caller sends nothing until it has checked that (`ClusterPin`). Requests already waited for the hello,
so a wrong node is simply unreachable, and nothing is in doubt. An empty node is not called either: it may join any cluster while the connection is open.
A node of 0.4.0 names none, so it is called only until the cluster has said that all its nodes do.

`backup` and `restore` had the same gap. They compared the listed nodes with each other and not with `--url`, and only in the inventory. One reused address
failed the whole command. Each call now names the cluster of `--url` in a header, and a stranger counts as silent.
The Python and TypeScript clients and the other commands call only the addresses that they are given.

**Not taken.** Having the node check the caller's hello: it can only close the connection, which leaves the calls in doubt.

**Cost.** Ten bytes in a hello, which clients of 0.4.0 ignore. Those clients, and forwarding nodes of 0.4.0, keep the fault.

**Tests.** `TallyhallClientTest.aRouteIntoAnotherClusterIsNotFollowed`, `ClusterPinTest`, `ProtocolVersionTest`, `HttpClusterAccessTest`. The simulation has no hello.
