# A node whose certificate had expired kept leading ranges that nobody could reach

**Found by** a model, a tester of the core, before 0.5.0.

**How it showed.** One node of three missed the renewal. Its open peer links outlasted the certificate, so it kept 4 of 12 ranges. The other nodes
could open no connection to forward calls, which ended `moving` or `unknown` for good. `status` said `healthy`.

**Cause.** The certificate counted only for readiness.

**Fix.** While its certificate does not hold, a node takes no load and hands each range to a follower that does. If all have the same certificate,
nothing moves. `status` names the node under `expired`, and counts a range that it still leads as unavailable.

**Cost.** A field in a node's report, which 0.4.0 ignores, and one in `status`. Once every certificate has expired, a node that stops hands nothing over.

**Test.** `ExpiredCertificateTest`. The simulation has no TLS.
