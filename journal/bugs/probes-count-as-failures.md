# Health checks and tickets counted as failed calls

**Found by** a model, the tester "field", as a lead. Another showed the counts on a real node, and did not run the alert.

**How it showed.** `http_responses_total` had every probe, and the 503 with which each change gets its [ticket](given-up-put-crosses-healed-cut.md). `TallyhallHttpFailing` pages at 1% of 5XX, which a rebuilding node behind HAProxy or steady changes of limits reach on a quiet cluster.

**Fix.** Neither is counted.

**Cost.** A request for a ticket that is really `busy` is not counted either.

**Test.** `OperationsTest.probesAndTicketsAreNotCountedAsFailedCalls`.
