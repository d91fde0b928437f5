# `status` advised a salvage or a vouch beside nodes whose certificates had expired

**Found by** a model, a tester of the core, before 0.5.0.

**How it showed.** All three certificates expired. The first renewed node said "start node1, node2 or, if lost for good, salvage", and the second advised a vouch. The others ran all along.

**Cause.** Only a node's own report said that it had expired, and a renewed node cannot connect to get that report.

**Fix.** A node that dials a peer sees the expired certificate, and reports it. `status` lists the peer as `expired` and advises only its renewal, unless half the range's voters are down for other reasons. A sighting lasts 3 s, so the usual advice returns if the peer then dies. The log names the cause too.

**Cost.** A field in a node's report, which 0.4.0 ignores.

**Not changed.** Once all have expired, a renewed node is not ready until its peers are renewed too. It has to hear from them to rule out an old disk. The manual now says to restart them together.

**Tests.** `ExpiredCertificateTest` and `ExpiredPeerTest`. The simulation has no TLS.
