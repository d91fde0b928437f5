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

A keeper that waits for its work's end is still on a list for the whole process, so that another `close` or the exit bills it. An exit
needs a last instant after which nothing is counted in silence. From then on Java [bills each `use` before it returns](bugs/java-drain-after-sigterm-unbilled.md),
and Python [ends the thread](bugs/sigterm-exit-hangs-blocking-client.md). Python's exit does not rely on the keepers' threads or tasks, which
[a signal can break](bugs/sigterm-exit-drops-async-bills.md): it takes over their tallies and sends the same calls itself.

Python and TypeScript install no signal handlers, because a library's would replace or change the program's own.

## An outage during the settlement

A commit that gave up after 10 s lost its work, and nothing tried again. The scope still returns after one timeout, but
its keeper resends for an hour. The scope then says `unknown` even if every attempt was `busy`, since `busy` promises
that nothing will be charged.

Closing ends that hour early, and at first said nothing: the caller had been told not to bill again, and then nobody did.

| Option | Verdict |
|---|---|
| Closing waits out the hour | A supervisor kills the process long before, and the bill is lost as silently. |
| Write the bills to a file | A library would have to choose a folder, and containers lose it. |
| `close` returns the bills | Java's `AutoCloseable` and Python's `with` drop the result. |
| `close` throws them, and every bill given up on is logged | Chosen. The log covers exits that have no caller to throw to. |

Work that went on after such a close was dropped too, since its key depended on how the first settlement had ended. It now
takes the record key twice, which leaves the first free for whoever makes the lost commit later and finds it expired.

## A scope never resumes a hold

Until 0.8.0 a scope could be given an `owner`, and then took over that owner's open hold. The cluster bills a hold's highest total, so two tries under one hold hid each other's work.
A table of turns in each process [mended that within a process](bugs/retried-scope-swallows-delayed-bill.md), and no client could mend it between two: a second try cannot tell a crashed first try from one that still owes its bill.
Keeping a total for each try would have needed a new field in the reserve, the report, the hold and the backup.

Now every scope reserves under a random owner, and the three tables are gone. The price is that a crashed try's hold stays until it expires, and that the next try takes a new key, as it already had to once a scope had ended.

## Abandoned streams

When a caller hangs up, Starlette drops a plain generator without closing it. Its scope ended only when the collector found it, and the
keeper extended the hold meanwhile. We had assumed that work always ends. A promise or a future that never completes does the same.

| Option | Verdict |
|---|---|
| Run the collector, or watch for the hold to be collected | A library should not pause the program, and one live reference defeats it. |
| See whether the generator's frame is suspended | Python only, and a suspended async generator may just be waiting for its model. |
| Stop extending every scope after a while | Work that costs its whole hold shows no progress, and may rightly take hours. |
| Settle counting work after one silent time to live | The example's is 3 s, and a model can think for longer. |
| The same, but after a minute at least | Chosen until 0.8.0. [Models that send their usage last](quiet-and-dropped-work.md) lost their holds by it. |

The collector can close a generator on any thread, including the one that sends. Waiting there for the settlement
would never end, so after `GeneratorExit` the blocking scope waits for a second at most.

## A reply with no tokens

A scope with no `use` commits its whole hold, so a loop over an empty reply cost 4,000 tokens and a reply of one token cost 1. Changing
that default would make work free for every program that relies on it. So streams have a scope of their own, which counts from zero, and the docs lead with it.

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
