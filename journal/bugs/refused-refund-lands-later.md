# A refund that was reported as refused was made later

**Found by** a model, a tester of 0.6.0.

**How it showed.** A refund's first try was delayed, and its resend found the hold open. The caller was told `conflict`. The hold was then committed, and the first try refunded 400.

**Cause.** Nodes and all three clients took every decision's `conflict` to bind all its attempts. A refund's leaves no record, and lasts only until the key is billed.

**Fix.** After an attempt in doubt, a refund's `conflict` ends the call `unknown`. One table now says this for every call and refusal.
It showed that some reads wrongly ended `unknown`: the feed's `conflict` in all three clients, and any refused read of grants, plans or a workspace in Java.

**Cost.** Such a refund ends `unknown`, and must be asked again once the hold has ended.

**Test.** `clients/conformance/doubts.csv`, which all three clients run.
