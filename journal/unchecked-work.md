# Serving while the cluster is away

## The problem

A model built an OpenAI-compatible API on 0.7.0 from the manual alone. With most nodes gone, each scope threw after 12 s, so the API went down with its limiter.
Its own deadline, circuit breaker, cap, spool and replay took 46 lines, had no answer for serverless callers, and at first refused 28% of requests wrongly.

## The design

A scope with a wait sends its reserve for that long, and then starts without it. Its totals go to a spool. To settle them, the client releases the scope's key and then records the work under its record key.
The release frees a hold that did land, or closes the key against a reserve that is still on its way. The cluster has not changed.

The hard part is that a kill may lose only a second. The spool must then hold totals of work that still runs, and a record key takes only one set of amounts. So who may settle a bill whose scope may be alive?

| Option | Verdict |
|---|---|
| Lock the file while its scope lives | Node.js has no such lock, and a queue has none at all. |
| Take a file that has not changed for some time | A frozen process wakes and gets `mismatch`, so a timeout would decide an amount. |
| Record each 0.7 s of work under a key of its own | Exact, but a stream of a minute makes 85 line items, and has no one key to refund. |
| On `mismatch`, look the key up, subtract what it billed, and record the rest under the record key of that key | Chosen. |

The first three were not built. With the chain, each key holds what some settler's totals had beyond the keys before it, so the sum is the highest totals, whoever settles which bill, how often and in what order.
No process owns a bill. The folder's 5 s only keep the usual case to one line item. Files never change, so a settler cannot delete totals that it has not read.

An admitted scope uses the spool too, since an outage can begin in its middle. Spooling before each report would send a queue message every 0.7 s on a healthy cluster, so it spools when a report has had no answer for 0.2 s.

| Question | Chosen | Not chosen |
|---|---|---|
| A bill's `first_sent_at` | None for 23 hours, and then the time when its work began. Without a time, the cluster says `too_old` exactly where a restore lost keys. | The work's time makes every bill of an outage `too_old` after a restore. The time of the first send cannot be written into a queue's message. |
| Whom the cap covers | The process. | The first design had one for each workspace, which bounds nothing when anybody can sign up. The price is that one customer can use it all. |
| A circuit breaker | None. Each scope waits for its own reserve, so the first answer after an outage is obeyed, and one range that is away opens no other. | One for each workspace would save that wait, but it guesses. |
| When a denial is forgotten | At an allowed call on the same meters, or after its own wait and a minute. | Any allowed call would do, but a charge of one request would then reopen a customer who is out of tokens. |

## Wrong guesses

- **That every bill of an admitted scope could be a final report.** After a hiccup of 0.2 s, a queue's consumer would have ended a live stream's hold, which could then no longer grow. A bill now says whether its work is `running`.
- **That TypeScript could settle in its rounds of resends.** A round waits for the slowest try of the last, so one bill took 9 s beside a client whose node was dead. The first try now leaves at once.
- **That it could read a folder one file at a time.** That took 10 s for 5,000 bills. It now reads 100 at once.

## What it costs

One node and the clients shared ten cores of a machine at a load of about 30. Each figure is one run of `clients/bench/models.py`, `models.mjs` or their like in Java, and each run's bill was exact.
200 callers ran scopes with a wait of 0.1 s against a closed port, and a new client then settled the folder.

| | Serving 1 | Serving 5,000 | Settling 1 | Settling 5,000 | Most work lost in 8 kills |
|---|--:|--:|--:|--:|--:|
| Python | 0.03 s | 6.2 s | 0.03 s | 2.2 s | 0.68 s |
| TypeScript | 0.03 s | 1.5 to 2.0 s | 0.02 s | 2.5 s | 0.61 s |
| Java | 0.13 s | 2.7 s | 0.02 s | 0.45 s | 0.69 s |

The HTTP clients can start before the wait is over, once no time is left for a further attempt. [A plain charge](priced-streams.md#what-it-costs) costs what it did.

## What it cannot do

Unchecked work keeps to no budget, and a process knows only the denials that it has seen. Work is billed in the period in which its bill arrives. Estimates never reach the spool, since exact totals may be lower, so a kill loses them.
