# Work started on a hold that expired while its answer was on the way

**Found by** a model, the tester "t-clients".

**How it showed.** After the network stopped for 6 s, a Java scope began 3 s after its hold's expiry, and another caller was allowed the same budget.

**Cause.** No client looked at how old the answer `hold: open` was.

**Fix.** If a reserve took two thirds of the time to live, every client extends first, and starts the work only on `extended`. It asks again if that was as slow, up to three times.

**Cost.** One more call after a slow reserve.

**Tests.** `workDoesNotStartOnAHoldThatExpiredOnTheWay`, and its twins in Python and TypeScript.
