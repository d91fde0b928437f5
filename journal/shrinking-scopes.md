# Shrinking the scopes: a miss

## The problem

The lines that keep and bill holds were to fall from 2,880 to under 1,800. Rebuilt on reports, [Java's](java-scopes.md) and [Python's and TypeScript's](reporting-scopes.md) had 2,073.
A model that had written none of them read the three side by side for a simpler design, keeping every promise in the docs and every assertion in the tests.

**That left 2,042 lines, and [2,113 at the release](#a-third-look). I found no honest design under 1,800.**

| Java | Lines | Python | Lines | TypeScript | Lines |
|---|--:|---|--:|---|--:|
| `HoldKeeper` | 175 | `_scope` | 253 | `scope` | 330 |
| `HoldOpener` | 44 | | | | |
| `WorkBiller` | 181 | | | | |
| `WorkTally` | 56 | `_tally` | 64 | `tally` | 91 |
| `ScopeLog` | 108 | `_scope_log` | 57 | `scope-log` | 60 |
| `OpenScopes` | 129 | `_exit` | 83 | `unbilled` | 93 |
| `Reservation` | 167 | `_reservations` | 113 | `reservation` | 38 |
| Now | 860 | | 570 | | 612 |
| Before | 864 | | 597 | | 612 |

Nothing moved to a file that is not counted. `_async.py` gained 26 lines, for the fix below of a loop that ends.

## What became simpler

Python and TypeScript took the first four from Java.

| Before | Now |
|---|---|
| Totals were computed from what was used, what an earlier worker had reported, and the outcome | One set of totals, which `use`, a resume and the end each raise |
| Flags or a phase said whether the hold was ours to end | A hold that is not ours starts with its totals covered, so nothing is due |
| Each send returned the bill as last sent, to work out what was billed | The answer says what was billed |
| The expiry, the admission and the log's lines were set in several places | Every call passes one function, which tells the log. That also cured a resumed Python scope's line with a null time, which `restore` refused |
| A bill to send, a bill to log, and the totals that records had billed | One bill. A record stands in for one try of it, and the next try asks the hold again |
| Java resent a reserve and a bill in two loops | One loop |

The fifth also closes a gap. A record that had no answer from an empty cluster was resent after the restore, beside the hold that had come back, which would bill the reported work twice. That was reasoned, and tested with a fake node.
Java now gives such a record up, and logs the report as unbilled. In all three clients the race is left within one call's timeout, for callers that reach the new cluster before its restore has begun, which the manual forbids.

## Wrong guesses

- **That less state would mean many fewer lines.** I expected 100 fewer in each of Python and TypeScript. The first TypeScript draft was 11 longer. The state had been packed into few lines, and the rules that read it all stayed.
- **That Java's four monitors were layers to remove.** Joining them saves imports and constructors, and gives one class of over 400 lines with several jobs. Not built.

## What would be needed

These are estimates from reading, for the three clients together. None was built, since each changes a promise or an assertion.

| Change | Lines | Price |
|---|--:|---|
| The server bills a final report on a released or missing hold | 150 | A change to the ledger, the audits and `restore`. `release` would no longer be final |
| The server bills late work on a deleted limit | 50 | A record would have to do so too, and `no_limit` would change its meaning |
| No `log_lines` | 200 | Callers would write a restore's lines by hand |
| An exit makes one last bill, and a later `use` is only reported as usual | 80 | A drain would lose its last second on a clean exit |

The first two together would still leave about 1,840.

## A third look

Subjects and labels have since brought the same 17 files to **2,113 lines**: 888 in Java, 585 in Python and 640 in TypeScript.
The count of 2,880 named no files. Their counterparts in 0.5.0 have 2,833 lines, or 2,861 with `resend-round.ts`. With that file and `_runner.py`, which drive the scopes, there are now 2,260.

Another model read all 17 again, and also found no way to 1,800. It changed none of them.

| Question | Answer |
|---|---|
| What could the server do once? | The first two changes above, which would leave about 1,910. It could also send each line for a restore with its answer, but a call with no answer needs a line too, so the clients would keep their writers. |
| What do the two Python clients write twice? | None of the rules. Both run the same generators, and only `extend` has two forms. |
| Which exit handling do reports make needless? | None that is left. It bills the last second of a clean exit, and logs what it cannot bill. Both are promised. |
| What does a standard library already do? | Java's has no JSON, which costs about 35 lines here. Python's queues do not survive signals and green threads, and what stands in for them is not counted. |

## A retired Celery worker

Such a worker ends with `os._exit`. One real node was up throughout, each worker was retired after one task, and each row ran three times.

| The task's scope | Billed, of the work done | With the client closed on `worker_process_shutdown` |
|---|---|---|
| Ends, or is dropped with its generator | All | All |
| Is left open | 0 of 1, and not logged | All |
| Goes on in a daemon thread | 86 to 90 of 143 to 148, and not logged | All, or all but the one `use` that was under way |

So logging was not the best possible. The client now makes its last bills on that signal by itself, in two lines, and a test with a real worker fails without them.
A bill that is being resent gets one more try there. If the cluster is still out of reach it is only logged, since a worker cannot wait for an outage to end.

## A loop that ends during a reserve

An `AsyncClient` with a `transport` can send only on its event loop, and `asyncio.run` waits only for the tasks that it cancelled. So the background's release never left.
Such a scope now starts a task before its reserve. It outlasts one cancellation, for up to 2 s, while the background releases the hold.
Settling in the cancelled task itself would have been shorter, but a cancellation would then wait out a whole timeout in an outage.
