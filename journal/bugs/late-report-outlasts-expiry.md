# A late copy of a report keeps its hold open

**Found by** a model, a tester of 0.6.0. **It is still open.**

**How it shows.** A report's first try is delayed by 6 s, and its second is answered. The first then extends the hold again, so a charge that fits is denied after the answered expiry. No amount is wrong, and only a hold that nobody ends is affected.

**Cause.** A report counts its time to live from its arrival. So does an extension that an HTTP caller sends again.

**Why no node can fix it alone.** A caller may repeat the same totals to keep its hold, and may give each report the key's one `first_sent_at`. Such a report has the same bytes as a late copy, and it must extend the hold. So the request has to say more. None of these was built:

| Option | What stands against it |
|---|---|
| Count from `first_sent_at` | A caller with a slow clock would lose its live holds, which makes overage |
| Let each `first_sent_at` extend once | The caller above would lose its hold |
| Give each call an id | [It was tried for extensions](late-try-extends-again.md), and a bounded table forgets |
| Count from the client's estimate of the cluster's time | After the caller's machine is suspended, the estimate is too early and shortens the hold |
| Read the leader's time first, as Java's `extend` does | It is exact. But it doubles a stream's round trips and log entries, and needs new HTTP fields that nodes of 0.6.0 refuse |

The last is the one to build, in a release that may change the HTTP API.

**Test.** `testing/known-issues/cases/late-report-outlasts-expiry.py`, which is expected to fail.
