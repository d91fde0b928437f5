# The Java client's scopes, on reports

## The problem

A Java scope kept its sums to itself until the work ended, so a killed JVM billed nothing of its open holds. A key took one commit, so whatever was counted after that needed a key of its own.
That made a chain of derived keys, keys promised three links ahead for the log, and a parser for the last word of `no_limit`. Nine files had 1,274 lines.

Two faults came from sharing with the JVM. Timers ran on the one thread behind every `orTimeout`, so an application's blocked callback let a hold expire.
A static exit hook kept each closed deployment in memory.

## The design

Totals never fall, and a report may be repeated. So a scope has one question: do its totals differ from the last ones that a bill took?

| Class | Job |
|---|---|
| `WorkTally` | The totals |
| `HoldOpener` | Whether the hold is open, after a slow, resumed or undecided reserve |
| `HoldKeeper` | Looks every 0.9 s, reports or extends, and chains the bills one after another |
| `WorkBiller` | One bill: a final report, its resends, and the record if the hold is gone |
| `ScopeLog` | The lines for a restore |
| `OpenScopes` | Closing and the exit |

The end of the work, a cancel, a silence, `close` and the exit all add a link to the same chain, and a link with nothing to bill does nothing. That replaced two lists of waiters.

Work may outlive its client. 0.5.0 made a second client for each such bill, and closed it on the common pool. Now `ClientThread` counts its users: it ends with the last, and a later `use` starts it again.
The exit hook comes with a client's first scope, and goes when the client is closed and owes nothing.

## The size: a miss

The aim was under 600 lines. The six classes and `Reservation` have 864. `Decision` gained 36 more, and `ClientThread` (140) holds the timers beside the connections.
I had guessed that the derived keys and the exit were most of the old code. They were about a third. What is left is behaviour that a report does not replace:

| Could go | Lines, estimated | Why it stays |
|---|--:|---|
| Log lines | 120 | A restore needs them |
| The record after a release or a restore | 50 | That work would be unbilled |
| Billing each `use` during an exit, and only logging once that fails | 50 | A drain would lose its last second on a clean exit |
| Following up a slow, resumed or undecided reserve | 60 | Work would start on an expired hold, or an earlier worker's totals would be lost |

## What it costs

One node on two cores with its data in memory, and the client on two others, on a crowded machine. The versions took turns, three times each.
CPU is the client's for one scope, over 150,000 with 1,000 at once. The wait is the median of 2,000 made one at a time.

| | CPU, µs | Wait, ms | `use`, ns |
|---|---|---|---|
| 0.5.0 | 35.5, 32.7, 31.9 | 1.17, 0.65, 0.56 | 94, 79, 95 |
| 0.5.0 with Netty's native libraries | 34.3, 34.7, 32.0 | 0.60, 0.37, 0.66 | 83, 79, 93 |
| Now | 13.1, 17.1, 16.2 | 0.71, 0.50, 0.54 | 75, 69, 69 |

The waits differ by less than their noise. I did not profile the gain in CPU; the old scope set two timers on another thread and built several maps.
Killed at a random instant, the client lost its last 0.84 s and 0.08 s in two runs of `test_kills.py`.

## What kept a closed client in memory

Removing the hook was not enough once the application's thread outlived it, as a container's pooled threads do. Reading the code, and a run over TLS, showed the rest. `ClosedClientTest` guards it.

| What held the class loader | Now |
|---|---|
| Thread-local caches of names and hashers in `api` | `PerThread` holds them weakly |
| Netty's thread-local map, on the thread that read `ca.pem` | It is removed at once |
| Netty's flight-recorder events | They are off in the shaded copy |
| Idle threads: 60 s for look-ups, 15 s for handshakes | A thread for each look-up, and 50 ms |

The JDK's own soft references remain until memory is short, so the test clears those.
