# Beside a far voter of the directory, no token, pin or drain could be changed

**Found by** a model, which listed the fixed waits that were left and tried each command.

**How it showed.** With one node dead and one 1.2 s away, making a token or a pin ended `unknown`. With all three running, a token that was made
through the far node was not yet known there. At 3 s, `status` showed that node as down now and then.

**Cause.** A call's timeout [stretched](far-node-never-drained.md) by the link that it took. But a node first calls itself, and a near leader waits for a far quorum.
The polls around those calls were fixed. And a node kept one report under way, so a far one reported once in a round trip, which is when a report is overdue.

**Fix.** `DirectoryClient.stretch` allows two round trips to the directory's farthest voter that answers. Calls to the node itself, calls that need the quorum, and the polls use it.
A node that is no peer of that voter has no measure, so the leader gives its own with each ticket.
A report is sent after two intervals whether the last was answered or not.

**Beside it,** a far follower lost its leader for a round trip at its check every 30 s, and `status` there called ranges unavailable. It repeats its question, and the
leader's last answer woke it just as its earlier `Asleep` ended the heartbeats. An idle leader now follows each such answer with a `Sleep`.

**Cost.** While a voter is far, a change that cannot be made is refused later: after 12 to 21 s at 3 s, where it was 5.

**Test.** `FarAdminTest`, at 0.4, 1.2 and 3 s, from each node, also of 24.

## The fixed waits that are left

Those of a range's leader are [listed elsewhere](far-voter-starves-reserves.md#every-fixed-wait-that-was-looked-at). Every other timeout of a call between members stretches by its link.

| Wait | Why it stays |
|---|---|
| Joining, seeds and roll calls, 5 to 20 s | They are longer than a round trip |
| A proxy for the first seed, 1 s; finding a moved address, 500 ms | These calls go to an address, which has no measure. Read, and not tried |
| A route for a client, 250 ms; a split's publication, 200 ms | They end with what is known, and the caller goes on |
| Handing over before a stop, 4 s | The stop goes on, and an election follows |
| A split's range 30 s, a move 170 s, a regrouping 30 s | They are many round trips |
| A snapshot's lease and early messages, 3 s | A far node is drained and takes repairs with them, at 3 s too |
| A backup's short calls, 3 s | They are between the command and one node |
| `Retry-After` of a denial, 400 ms | It falls back on a default |
