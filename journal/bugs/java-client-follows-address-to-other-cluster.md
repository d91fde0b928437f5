# The Java client followed a route into another cluster

**Found by** a model, the tester "leads", at 0.4.0.

**How it showed.** With a removed node's address in use by a trial cluster, 73 of 240 charges that the client was allowed were not in the live cluster.

**Cause and fix** are those of [forwarding](calls-forwarded-to-other-cluster.md), which uses this client. A client has no cluster of its own, so it takes that of the
first seed that names one. Keeping it for ever would have forced every caller to restart after a restore at the same addresses. Following any seed would have
brought the fault back for a removed node that is still among the seeds. So it changes once all the seeds name the same other cluster.

**Cost.** After a restore that leaves one of a client's seeds silent, that client answers `busy` until it is restarted. A client that starts with a stranger among its seeds may
still take the stranger's cluster, as an HTTP caller would.

**Tests.** `TallyhallClientTest.aRouteIntoAnotherClusterIsNotFollowed`, `ClusterPinTest`.
