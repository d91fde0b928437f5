# Python and TypeScript scopes, on reports

## The problem

Only the caller knew a scope's work so far. A worker that was killed after 600 tokens billed none, and a retired Celery worker dropped its bill without a word.
[Three rounds of fixes](scoped-reservations.md) had each handled one more way to exit. A key took one commit, so later work needed keys derived from keys.

## The design

A scope sends its totals, and totals never fall. Any report may be repeated, overtaken or interrupted, so two senders need not agree on anything.
The caller therefore sends the reserve and the final report itself, and the background sends whatever else is due. Closing, an exit and a minute's silence are all a final report, and work that goes on is the next report.
[The Java client](java-scopes.md) behaves in the same way.

The first report leaves after 1 s, so that shorter work makes two calls. Later ones leave every 0.9 s, which gives a late timer some slack.

| Question | Chosen | Not chosen |
|---|---|---|
| Who sends in Python | One thread for the process runs every scope's steps, also for `AsyncClient` | A thread for each hold, as before, took twice the CPU under load. A task stops when the work blocks its loop. An asyncio loop on our own thread would, under gevent, seem to be running in the application too; that was not built |
| A busy greenlet | `use` yields for 1 ms in every 25, after the first second | A real thread, since green sockets and locks do not cross threads. Not built |
| A busy JavaScript loop | Nothing | A worker thread with shared memory cannot use the caller's `fetch`, and many runtimes have none. Not built |
| A process that ends unannounced while it resends | The bill is logged at its first timeout, which is safe now that a bill may be made twice | A hook for each task queue |
| A resumed hold | A report of zeros reads the stored totals, and the work counts on from them | Counting from zero bills 300 for 300 and then 200 |
| A hold that was released or lost | A record under the one derived key that is left | A random key. The client, the user and `restore` may each make that record, and only a common key makes it one |

## Wrong guesses

- **That all of a scope's reports could carry the time of its first.** After any restore, a missing hold would then be `too_old`, and its work only logged. Final reports carry the time of the first final one.
  That alone would bill twice after a day's suspension, since the expiry has billed the key and the cluster has forgotten it. So a hold that expired over an hour ago lends its expiry as the time.
- **That a record which failed could be logged as a record.** An empty cluster, before its restore, says `not_found` and then `no_limit`. The backup's hold then bills its reports, and the user's record would bill them again. The logged bill is the report.
- **That two senders are always harmless.** One gave up on a bill while the other's try was out. That try then found the hold missing, and recorded it. A test caught this by chance, and one now does on purpose.
- **That a thread is enough beside busy work.** With a spinning `AsyncClient`, 3 of 8 kills lost 1.7 to 1.8 s. The first report made httpx import 60 modules, and each system call waited for the interpreter's lock.
  The client now has that done when it is made. The first report then arrived after 1.05 to 1.09 s, against 1.20 to 1.29.
- **That a list of records was needed** for a hold that is gone, settled early and then used again. One bill, with a record standing in for it, was 60 lines shorter.
  Its price: if such a record gets through unanswered and the work goes on, the rest is logged and not billed.

## Green threads and caches

| Fault | Cause | Fix |
|---|---|---|
| Every call ended `unknown` under `gunicorn --preload -k gevent` | `SimpleQueue` was bound before gevent patched it | All waiting is on a plain lock, looked up when it is needed. Connections and the TLS context are made anew after a fork or a patch |
| With `patch_all(thread=False)`, a reused connection raised | Each request had a new thread, and gevent's sockets cannot change threads | A connection keeps its thread, for 30 idle seconds |
| Next.js 14 showed the first usage for ever | Its `fetch` ignores `Cache-Control` | Requests say `cache: "no-store"`. Cloudflare Workers are left out, since older ones throw on it; that is from memory, and was not run |

`test_servers.py` runs seven servers over TLS. Tried once by hand, and working: Celery's five pools, uvloop, Python 3.12.1 and 3.14, Deno, Bun, esbuild and webpack. uWSGI and edge runtimes were not tried.

## What a kill loses

`KILL_ROUNDS=12 clients/test -s -k killed_client` kills each client 1.6 to 3.6 s into a stream of 100 tokens a second, on three real nodes. The client of 0.5.0 fails it.

| Client | Most seconds lost in 12 kills, work that sleeps | Work that spins |
|---|--:|--:|
| Java | 0.86 | 0.85 |
| Python blocking | 0.78 | 0.80 |
| Python async | 0.72 | 0.95 |
| TypeScript | 0.80 | It cannot report |

None of the 84 billed more than its work. The test allows 1.5 s, for a crowded machine. A kill just before the first report arrives loses a little over a second, and this test does not choose that instant.

## What a scope costs

`clients/bench/scope.py` and `scope.mjs`, three alternating runs of 4 s each. The clients and three nodes shared four cores of a machine at a load of about 50, so only large differences count.

| Client, callers | Scopes a second, before | After | CPU for each, µs, before | After |
|---|--:|--:|--:|--:|
| Python blocking, 200 | 811 to 871 | 1,603 to 1,764 | 1,378 to 1,513 | 611 to 663 |
| Python blocking, 1 | 87 to 148 | 140 to 205 | 3,925 to 5,743 | 2,611 to 3,467 |
| Python async, 200 | 3,050 to 3,250 | 3,479 to 3,797 | 266 to 282 | 226 to 246 |
| Python async, 1 | 216 to 332 | 205 to 261 | 1,129 to 1,619 | 1,520 to 1,769 |
| TypeScript, 200 | 4,870 to 8,200 | 6,700 to 8,151 | 124 to 165 | 125 to 134 |
| TypeScript, 1 | 98 to 203 | 122 to 230 | 4,022 to 6,025 | 3,402 to 5,507 |

A lone async caller is slower, by about 0.5 ms at the median. I blamed waking the background thread for each scope, and now wake it only if it would be late.
That took the CPU from 1,758 to 2,315 µs down to the figures above, which is within the noise. The rest was not traced.

## The size: a miss

The aim was under 1,200 lines for the two clients. [A later pass](shrinking-scopes.md) has the final counts, and added a hook for Celery after all.

| | Before | After |
|---|--:|--:|
| Python: the keeper or scope, tally, log, exit and reservation | 800 | 597 |
| TypeScript: the keeper or scope, tally, log, unbilled and reservation | 759 | 612 |
| Those together | 1,559 | 1,209 |
| What drives them: `_runner.py` and `resend-round.ts` | 28 | 147 |
| All of both packages | 5,770 | 5,600 |

`_runner.py` replaces the threads and tasks that the two Python clients kept in their own files. The derived keys and the exits were less of the old code than I had thought.
What is left is behaviour that a report does not replace: lines for a restore, the record for a lost hold, a reserve in doubt, and the last bills of a clean exit.
