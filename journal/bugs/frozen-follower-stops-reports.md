# A frozen follower stopped a scope's reports

**Found by** a model that tested [an earlier fix](lost-answer-stops-reports.md) on real processes.

**How it showed.** The follower in use hung, and a Python or TypeScript caller was killed 2.6 s later. It lost 2.8 s of work, although two nodes were deciding.

**Cause.** The HTTP clients learned of a silent node only from a timeout of 2.25 s. A running report has to arrive much sooner, and so does [a short hold's extension](short-hold-expires-behind-other-calls.md). Each earlier fix changed when a scope asks, but still sent every call through the same queue to the same node.

**Fix.** A running report or an extension that has no answer after 0.2 s also goes to another node, through a window of its own. The time counts from the call and not from its sending, so it does not matter whether the queue, the connection or the node holds it up. The original stays open, and the first decision counts, so a far leader still gets answered.
All three clients now report every 0.7 s, which leaves room for the copy within the promised second. Java needs no copies, since it talks to the leader and pings a quiet node.

**Not taken.**

| Option | Why not |
|---|---|
| Ping a quiet node, as Java does | A follower that is cut off from the leader answers pings |
| Resend all calls when a node is left early | Any short pause would put charges in doubt, and turn their refusals into `unknown` |
| Copy the final report too | After its `not_found` the client makes a record, which a late copy could double |

**Cost.** A stream makes 29% more reports. While answers take over 0.2 s, each report and extension is sent twice. There is only one copy, so if both of its nodes are silent, the timeout decides as before.

**Test.** `a report beside a silent node` in `clients/conformance/scopes.csv`, which all three clients run.
