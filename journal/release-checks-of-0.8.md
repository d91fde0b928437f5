# Release checks of 0.8.0

A model that wrote none of the product ran these on real processes. They found no loss and no wrong answer, and one change to the clients that was then taken back. **Four drills do not pass here, and two of those did worse than on 0.7.0.**
The product was frozen at `848f1a6ca`. The [seeds](seeds-of-0.8.md) and the [figures](figures-of-0.8.md) have their own pages, as has the [promise check](promise-check-of-0.8.md).

All runs shared a machine of 32 cores with other work. Its load was mostly 50 to 220, and a node could take 20 s to start. They had 14 of its cores, and the last drills had 25.

## The upgrade

`testing/upgrade/run` takes three nodes from 0.7.0 (`80c6d829`) to this release one at a time, under load. That release's Java, Python and TypeScript clients call throughout, and each must be billed exactly its work.

| Commit | What ran | Result |
|---|---|---|
| `037248134` | All of it | Passed. The three clients were billed their 1,103 charges and 5,445 tokens. The data of 0.1.0 to 0.7.0 and both stored folders opened whole |
| `848f1a6ca` | All of it, in `./tallyhall test` | Passed |
| `848f1a6ca` | The upgrade with `--seed 2`, and `credit.py` | Passed. The clients were billed their 815 charges and 4,070 tokens |

## Fault scripts

**At `848f1a6ca`, all 99 scripts of `testing/fixed-faults` passed, each in its only run.**

They had first run at `037248134`, where 90 passed. None of the other nine showed a fault of the product.

| Script | Why it failed | Passed at |
|---|---|---|
| `recalled-life-parts-two-nodes` | Its kit had lost the option for a wrong clock, so it could not run. The option is back | `037248134` |
| `half-full-node-stays-behind` | Its peers replayed their logs, and so sent only what the node had missed. It now waits for their checkpoints | `bcb81dee3` |
| `quiet-stream-loses-its-hold` | It first lacked a Python with `httpx`. It also expected a generator to be stopped while it was still referenced, which 0.8.0 no longer does. It now drops the generator | `bcb81dee3` |
| `nginx-gate-bills-refused-users`, `nginx-bills-while-application-is-down` | Their kit kept a ticket that had been overtaken while they made a token. It now takes a new one | `037248134` |
| `stale-node-refuses-valid-token` | It lacked a Python with `httpx` | `037248134` |
| `paced-expiries-shut-their-workspace-out` | Its set-up outlasted its holds, at a load of 161 | `c55854e69` |
| `partial-tls-records-fill-heap` | Its 8,000 callers took over 50 s to connect, twice, at loads of 125 and 110 | `c55854e69`, at a load of 60 |
| `impatient-callers-stay-undecided` | 40,455 of 95,706 calls stayed undecided, at a load of 109. That the machine was the cause is inferred from the second run | `c55854e69`, at a load of 77 |

A first repair of `half-full-node-stays-behind` showed a limit. A node gives up its records only for a whole copy. This one was sent only the records since its peers' checkpoint, had no room for those in its 2 MB of index memory, and was still behind after 90 s.
Such a copy is small beside a real node's memory, so a node that cannot take it is [nearly full](stalls.md) in any case.

At `bcb81dee3`, the three cases of `testing/known-issues` failed as expected. The 46 tests of `testing/gateways`, the 16 of `testing/manual` and `testing/release/run` passed, as they did in the full suite at `848f1a6ca`.

## Drills

No drill's audit found a violation or a wrong denial. These ran at `848f1a6ca` and at their full rates, one at a time, at loads of 55 to 85. Each node had `-XX:ActiveProcessorCount=2` and a heap of 500 MB or 1 GB.

| Drill | Result | With nodes of 0.7.0, once |
|---|---|---|
| `failover`, `disks`, `directory` | Passed | Not run |
| `roll` | **Failed.** The load was even 4 s after the last restart, but 5 s later it ranged from 3,607 to 6,523 requests a second | Not run |
| `hot` | **Failed.** The workspaces spread in 2.5 s, but the load was not even in the 22 s that remained | Not run |
| `grow` | **Failed.** After 60 s, twelve nodes led from 259 to 3,552 requests a second. Without its checks of even load, it passed all its other steps | Even after 46 s. It failed only its last check of that, which came after the load had ended |
| `split` | **Failed twice.** The cores could not carry 100,000 requests a second, and 1,117,652 and 664,689 calls stayed undecided. The load was never even | Failed too, with 199,202 undecided. It ran between the other two |

None of these failures is traced. In `grow` and `split` the busiest threads mostly waited for a core, and nodes are [placed by their measured price](../core/placement.md), so uneven load may be right there.
`split` cost 76 and 78 µs of CPU for a decision, against 70 on 0.7.0, and its split now takes 10 to 12 s. That may explain its backlog.

Those four then ran once more on an otherwise idle machine, with the same options. `split` had all 32 cores, and `grow` had 18 while `hot` and `roll` took turns on the other 14. Every audit was clean.

| Drill | Result |
|---|---|
| `split`, `roll` | Passed, with nothing undecided |
| `hot` | **Failed.** Five seconds after it had turned hot, a workspace had six ranges on only two leaders |
| `grow` | **Failed.** After 60 s, twelve nodes led from 337 to 2,727 requests a second, around a mean of 2,134 |

So crowding does not explain `grow`. Our guess is that a nearly idle node seems dear, and keeps that price for want of load. We did not trace it.

Earlier runs, at `bcb81dee3` and `c55854e69`, had a quarter of the rates or less, and loads of up to 120. At a quarter, six drills failed, since their steps outlasted their load or calls stayed undecided.
With a tenth of the rates and twice the time, `roll` and `failover` passed, `disks` left 16 reads unanswered, and `grow` was never even. At a twentieth, `directory` passed, and so did `idle` with 30 nodes.

## What else was tried

| What | Commit | How | Result |
|---|---|---|---|
| Polls and windows beside 0.7.0 | `037248134`, with ranges hot from 500 calls a second | Four nodes, of which a changing one or two ran 0.7.0 until the last upgrade. Both releases' Java clients had timeouts of 8 to 100 ms, and rivals ended their holds. There were slow disks, splits, moves, kills, cuts and empty disks | 58,750 keys, and exact totals. None of 79,650 answers after a hold's end said `open`. The polls were not counted |
| Splits by steps beside 0.7.0 | The same | `bench` on three new nodes and an old one, with two splits into 16, freezes, a cut and a surge | 185,384 keys, with no violation and none undecided. The surge made calls wait up to 16 s |
| A renewed certificate | `bcb81dee3` | 0.7.0 made the credentials, and its `bench` called over TLS. Two nodes were upgraded, this release renewed the folder, all restarted in turn, and the third was upgraded | 212,635 keys, with no violation and none undecided. Every node showed the new certificate |
| Credit that expires under load | `037248134`, with each node going by its own clock | Twelve callers charged, reserved, grew and committed in a split workspace across an expiry. Clocks were up to 400 ms apart, with handovers and freezes | 118 expiries and 13,023 keys. None spent expired credit, and no denial was wrong |
| The list of expired credit | `bcb81dee3` | Whole and split workspaces, with holds across the expiry, a refund and a take-back | Right. A call that passes a node of 0.7.0 gets the grants without that list |
| Half-closed sockets | `bcb81dee3` | Pipelines of up to 600 requests whose callers then read, reset or closed, with and without TLS | Every answer came. No thread spun, and every socket was freed |
| Claims after a vouch | `c55854e69` | Two harmless vouches for split workspaces at their last drop, then splits and a restart. In a second run, 0.7.0 took the first vouch | Every call was decided, and the totals were exact |

**The check of expiry is weak.** Nodes follow the majority's time, so setting their clocks apart did nothing until the build was changed. Even then it passed 71 expiries without the fix of `6246402d8`. Only `OvertakenExpiryTest` shows that fix.

An earlier form of that check did fail, on a rule that the manual lacked. Holds of one span share their room. So when one is released after their credit has expired, that credit pays for another's later growth, and the live credit comes free.
That favours the customer by at most what was released, and an unsplit workspace does the same. `api/billing.md` now says so.

### A rule for full nodes harmed callers of slow ones

`fd3af3179` had the Python and TypeScript clients send one batch a round trip while answers came near their timeout. That shortens a full node's round trip, but not a slow disk's.
Two Python clients called one nearly idle cluster side by side, each with 200 charges a second and a timeout of 100 ms. The rule was taken back in `d1e2dcdfd`.

| Added to each sync | Allowed of 1,000, without the rule | With it |
|---|--:|--:|
| 30 ms | 928 | 942 |
| 40 ms | 838 and 864 | 453 and 718 |
| 50 ms | 826 and 781 | 285 and 253 |
| 60 ms | 647 and 790 | 172 and 220 |
| 70 ms | 735 | 81 |
| 80 ms | 73 | 108 |

## Not done

- `idle` did not run with its 100 nodes, nor at `848f1a6ca`.
- The cases of the known issues, and the trials under [What else was tried](#what-else-was-tried), were not repeated at `848f1a6ca`.
- Stopped replicas during merges, and the fixes of alerts in an outage, were not tried on real processes here.
- A certificate was renewed before its end, and never after it. The Python and TypeScript clients did not call during the renewal.
- No planted bug was run here.
