# Numbered reports choked a node of 0.6.0

**Found by** a model that tested the new Java client against the old release. It came with [call numbers](late-report-outlasts-expiry.md), and no release had it.

**How it showed.** With 25,000 streams and no fault, every live hold expired. After a kill, each stream was billed 0.8 of its 69 units.

**Cause.** Each report was first sent with its number, and only then without. The old node rests after each request that it cannot read.

**Fix.** A connection leaves the numbers out once the node's hello names an older version. Nodes forward over the same code. The script then kept all 25,000 holds, and billed 72.6 of 74.

**Cost.** None. The few reports that wait for the hello still take two attempts.

**Test.** `LoopClientTest.aReportHasANumberOnlyForANodeThatTakesOne`.
