# A late copy of a report keeps its hold open

**Found by** a model, a tester of 0.6.0.

**How it showed.** A report's first try is delayed by 6 s, and its second is answered. The first then extends the hold again, so a charge that fits is denied after the answered expiry. No amount is wrong, and only a hold that nobody ends is affected.

**Cause.** A report counts its time to live from its arrival. So does an extension that an HTTP caller sends again.

**Why no node can fix it alone.** A caller may repeat the same totals to keep its hold, and may give each report the key's one `first_sent_at`. Such a report has the same bytes as a late copy, and it must extend the hold. So the request has to say more. None of these was built:

| Option | What stands against it |
|---|---|
| Count from `first_sent_at` | A caller with a slow clock would lose its live holds, which makes overage |
| Let each `first_sent_at` extend once | The caller above would lose its hold |
| Give each call an id | [It was tried for extensions](late-try-extends-again.md), and a bounded table forgets |
| Count from the client's estimate of the cluster's time | After the caller's machine is suspended, the estimate is too early and shortens the hold |
| Read the leader's time first, as Java's `extend` does | It is exact. But it doubles a stream's round trips and log entries, and needs new HTTP fields that nodes of 0.6.0 refuse |

**Fix.** A sender numbers its calls in the order in which they begin (`CallNumber`). From format 7 a hold keeps each sender's highest number and the time from which that counted (`Renewals`), and [earlier calls that asked for longer](late-copy-extends-from-later-call.md). A call with that number or a lower one had begun by then, so it counts from then. No caller's clock is trusted, and no round trip is added. The numbers travel in a header, which nodes of 0.6.0 ignore, and a node numbers the reports that it forwards for other callers.

**Wrong guesses.** I first meant to number HTTP requests, but a copy to a second node would then look like a later call. My first draft also ignored the time that an extension had read, and kept only one sender.

**Cost.** About 17 bytes in a hold for each of at most 16 calls. A leader of 0.6.0 is [sent no numbers](numbered-reports-choke-old-node.md). A copy still extends its hold if it has no number, if 16 such calls came between, or before the upgrade has ended. Two clones of one running process must not share a hold, since they share a series.

**Left.** A copy with no number has the bytes of a new call, so the proof above holds for it. `late-unnumbered-report-counts-as-new` holds a real node to that: the copy keeps its hold for one more time to live, says so, and the work is billed once.

A second model tried to refute this for 0.8.0. Its one new idea was to let only a report with higher totals extend its hold, since a late copy never has those. But a caller that waits for its model must then use `extend`, whose copy has the same bytes as a new one too.

**Tests.** Three cases in `LateExtensionTest`. The script that showed it on real processes now ends with nothing held, and the charge allowed.
