# Routing and resending in the client

## The problem

Three things go wrong in clients of a sharded store.

- **A later refusal hides an earlier doubt.** CockroachDB applied an increment twice when one attempt's routing
  error masked another's unknown outcome (pull request 16181, read in excerpt). Our `moving` says "nothing charged",
  so the same mistake would give away usage or charge it twice under a new key.
- **Retries outlast their cause.** A 3-second stall at 80,000 a second leaves 240,000 refusals. Jitter adds no
  capacity: with 25% headroom they need 12 seconds however they are spread.
- **A frozen leader looks like a slow one.** A request may rightly wait hundreds of milliseconds for budget.

Figures here are from a 32-core AMD EPYC VM shared with other work (load average 70 to 90), so the counts are firmer
than the times. They came from throwaway programs, which are not in the repository.

## Two layers

`Router` makes one attempt, and moves it on only after a node has said that it did nothing. `Resender` repeats
attempts. One layer would have been shorter, but `bench` must imitate callers that ignore every hint and must see
late answers, and a forwarding node must not stamp its own clock into `first_sent_at`. Neither layer does I/O, so the
simulation runs both.

Doubt is one flag per call that is never cleared. It also covers `unauthorized` and `forbidden`, since a token revoked
between two attempts would otherwise read as "nothing happened". A finish-only resend starts with the flag set.

Requests wait for the node's hello. That costs a round trip per connection. In return a refused connection, a failed
TLS handshake and a wrong port are all certainly "not sent", and the attempt goes elsewhere without doubt.

## A moving range: one probe, then a ramp

One client offered 40,000 charges a second to one workspace on three nodes, through a split to 32 that stalled for
3 seconds. About 130,000 calls were turned away in each run; each row has three runs, taken in turn.

| Policy | Resends per call turned away | Backlog decided, after the split was asked for |
|---|---|---|
| Every call obeys its own hint | 1.00 | 5.2 to 5.4 s |
| One probe, then release everything | 0.11 to 0.36 | 4.1 to 4.9 s |
| **One probe, then two more per answer** | 0.07 to 0.17 | 4.0 to 4.1 s |

The split took about 0.5 s to begin, so the stall ended near 3.5 s. Hints alone never caused a second refusal, but
they spread returns over time that the range did not need. A held call is not refused at all, and goes as soon as
the probe does. Releasing everything at once was sometimes as good and sometimes not; the ramp was steady.

The first nine runs showed no refusal at all. They asked for 4 ways, and the likely reason is that the cluster had
already split the workspace further by itself, leaving nothing to stall.

## Silence

Timing out each request would either be slow (2 s) or resend healthy work. Instead the router watches nodes: one that
owes answers and has said nothing for 150 ms is pinged, and at 500 ms it is avoided and its attempts are called
overdue. Silence is counted in sweeps of one 25 ms timer, so the client's own pause is not blamed on a node, and there
is no timer per request.

The first version rate-limited that ping together with the pings to nodes already in trouble. A healthy node working
on one slow request then missed its second ping and was taken for gone. Rereading the sweep found it, and
`aSlowNodeThatAnswersPingsIsNotTakenForGone` covers it.

## What a request costs

Thread CPU per charge, in batches of 256 over 64 routes, with no sockets:

| Step | ns |
|---|---|
| Two SHA-256 for the position (paid again by the node) | 190 to 210 |
| Route, track and encode | 260 to 300 |
| Node: decode, validate, encode the answer | 190 to 230 |
| Decode the answer and complete | 40 to 50 |

A charge with a UUID key is 76 bytes, and its answer 13. That was cheap enough to keep records, a `TreeMap` of routes
and a hash map of attempts; no flyweight was tried. The routes [are now one array](generator-cost.md#the-router).

## Python and TypeScript use HTTP

They let a node route. Porting the router twice would triple the code that can lose a doubt, and would not work
behind a load balancer. Their resend rules are each about a hundred lines, and one set of scenarios holds all the
clients to the same behaviour. A change of limit has no key over HTTP, so they do not repeat one that is in doubt.

A burst showed that both needed a bound on connections:

| Burst | Before | After |
|---|---|---|
| TypeScript, 10,000 charges | 11.6 s, with no bound on connections | 5.3 s on 128 |
| Python async, 2,000 charges | 5.2 s of CPU on httpx's default 100 | 2.4 s on 8 |

The first guess for Python was httpx's queue of waiting requests, but queueing outside it with 32 connections gained
nothing (5.4 s). The profile showed the pool inspecting every open connection on each request: 16 cost 3.6 s, and 4
cost 2.0 s. Both turned out to matter: 8 connections with the queue left inside httpx cost 5.4 s again.

## The resender's jobs

`Resender` had 511 lines. It now decides only when to try again. `Call` works out the one answer from all attempts, `Gates` holds calls for a moving range, and `TicketWait` takes a ticket.

**A rejection beside a lost attempt.** In seed 66177421 a power cut swallowed one attempt, and the next got `too_old`. The call then waited for its deadline, which late answers had stretched to 60 s.
Ending it as soon as the other attempt is 2 s old looks right, but beside a leader 3 s away every call has such an attempt, and none would ever end `no_limit`.
So it waits for as long as the rejected attempt took, and 2 s more. With the new classes on the build of 0.5.0, that seed passes.
At first I counted from the first rejection. But a leader serves one key's attempts in turn, so over a slow link the last came too late every time (1 seed in 3,000). Each later answer now adds a wait of its own. Counting only rejections was not enough, since `busy` answers come between them.

**A mistake.** I deleted the flag that said whether a node can relay, as code for 0.4.0. It had also kept a forwarding node from asking itself, since a local node never greets.
The relay reached the decision thread and halted the node. Thirty seeds passed; 26 of 2,000 did not, and a real node met it too. `Transport.relays` now says it outright, and `LoopClientTest` covers it.
