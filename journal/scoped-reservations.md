# Scoped reservations

## The problem

The first scope was three steps in the caller's own thread or task: reserve, run the work, settle. Its tests let the
work return or throw. Used as a gateway would use it, it lost money in four more ways.

| What happened | Result |
|---|---|
| The caller was cancelled while the reserve was in flight | Nobody learned of the hold, which stayed for its whole time to live. |
| The client was closed, or the process stopped, during the work | The commit was never sent. |
| The work outlasted its hold | The commit was `expired`, and nothing was billed. |
| Requests with one key overlapped | Each got the replayed `allowed`, so all of them ran under one hold. |

The example gateway had its own timer to extend the hold. That every user would need the same timer should have told
us that it belonged in the client.

## A keeper beside the work

Whatever interrupts the work also interrupts code that runs in its place. So a keeper makes all of a hold's calls: a
thread or task in Python, a promise in TypeScript, and in Java a chain of futures that the caller never sees. The work
only adds to a sum and says when it has ended.

| Option | Why not |
|---|---|
| Release the key when the reserve is cancelled | A release needs no owner. If the key is a duplicate, it would end the hold of the request that is doing the work. The keeper waits for the reserve's answer, which says whose hold it is. |
| Catch the cancellation and settle in the same task | Under anyio, which Starlette uses, a cancelled scope cancels every later `await` too. |
| `asyncio.shield` | `asyncio.run` cancels the shielded task as well when it ends. The keeper takes its own cancellation as a request to settle. |
| Tell duplicates apart by `replayed` | A caller's only answer can have that mark, after a lost one. It needs the node to know an owner. |

The thread has a price. Against a transport that answers at once, a blocking Python scope took 0.23 to 0.37 ms of CPU
before and 1.7 to 2.2 ms after, on a 32-core AMD EPYC VM at a load average near 30. Pinned to one core it took 0.45 to
0.64 ms, and with one reused thread 0.7 to 0.8 ms. A pool of threads would have to survive forks and not delay an exit,
and has not been written.

## Closing during the work

Waiting for the work can deadlock, since it may be waiting for the shutdown. Settling at once and making `use` throw
would break a server that is still draining its streams when the JVM's hooks run. So closing waits 2 s, settles for
what was used so far, and lets the work go on. The rest is recorded when it ends, on a new connection if need be. That
record's key is derived from the settlement's key, so it differs from the first record's if the hold had expired too.

Python and TypeScript install no signal handlers, because a library's would replace or change the program's own.

## An outage during the settlement

A commit that gave up after 10 s lost its work, and nothing tried again. The scope still returns after one timeout, but
its keeper resends for an hour. The scope then says `unknown` even if every attempt was `busy`, since `busy` promises
that nothing will be charged.

## What a kill loses

A killed process takes its sums with it. Committing as the work goes would take a write for every few tokens, so the
clients do not try. The example instead logs each token, and at its next start makes the commit or record that the dead
process would have made. The keys are the same, so it does not matter whether that one got through.

## The check

`RECONCILE_ROUNDS=8 clients/test -s -k used_and_overage` drives the example with 12 callers on three nodes. They hang up,
reuse keys, and reserve 10 tokens for replies of up to 39. In 6.5 minutes the gateway was stopped 8 times and killed 16
times, a leader was killed 8 times, and all three nodes 8 times.

| | Tokens |
|---|---|
| Delivered, by the gateway's log | 76,838 |
| `used` on the lifetime limits | 76,838 |
| `used` + `overage` on the per-minute limits | 72,936 + 3,902 = 76,838 |
| Read by the callers | 76,819 |

Each of the 80 workspaces matched by itself, with nothing left held. 3,601 replies arrived whole, 1,479 were cancelled,
1,351 duplicates were refused, and 126 streams were billed by a record. Callers read less than was delivered because a
token can be on its way when they hang up, which the gateway cannot see.
