# `Retry-After` took a stream's reported work for room to come

**Found by** a model that read the code of 0.8.0.

**How it showed.** Beside a hold of 1,000 that had reported 900, a denied charge of 500 was told to wait for that hold's expiry, and was then denied again.

**Cause.** The list of holds gave only their sizes, though an expiry bills what has been reported.

**Fix.** A node asks for the reports too, and counts only the rest as freed.

**Cost.** One more request and answer in the binary protocol. During an upgrade, an older node is asked twice.

**Left.** The wait is still 5 s if only a subject's own holds are in the way, since they are not listed.

**Tests.** `DenialWaitsTest.aHoldsExpiryFreesNoRoomThatItHasReported`, and `retry-after-counts-reported-work-as-freed.py`.
