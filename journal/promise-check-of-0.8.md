# The promise check of 0.8.0

A model that wrote none of the product made this check. It found no broken promise.

## Method

`testing/history-check/run-all` records three or four real nodes under load and faults, and then holds the record against each promise. [Its README](../testing/history-check/README.md) has the rules.

| Run | Callers | Faults |
|---|---|---|
| Calls | Plain HTTP | All 22 kinds, with kills, pauses, cuts, restarts of all nodes, wrong clocks and bad disks |
| Clients | Java, Python, TypeScript and plain HTTP, mostly with timeouts of 60 or 300 ms | Kills, pauses, cuts, old and empty disks, slow disks throughout, handovers, and three hot splits with a fault in each |
| Features | Plain HTTP, beside `backup --every` and `feed --into` | Kills, pauses, cuts, old and empty disks and handovers, while workspaces split and merge. The two commands and the database are killed too |
| Backups | Plain HTTP, beside `backup` | Some of the 22 kinds, damaged backups, and the loss of two nodes of three |

| Commit | Seed | Runs | Result |
|---|--:|---|---|
| 037248134 | 1 | Calls, clients, features and backups, while the check was being written | No breach, once the checker was mended |
| b75a8c0c9 | 1 | All four | No breach, once the checker was mended |
| 6fadb05cf | 2 | All four | No breach, once the checker was mended |
| dccf3ab2c | 3 | All four, with two lanes on each node | Passed |
| **848f1a6ca**, the release's code | 4 | All four | Passed |
| 848f1a6ca | 5 | Features on four nodes, since seed 4 had dealt that run no cut | Passed |

The checker's own mistakes are listed below. The last two rows ran on 311bf5658, which differs from 848f1a6ca only in tests and documents.

With seed 4 the command took 12 minutes and 66 minutes of CPU time, on 13 cores of a machine at a load of about 80. So it misses its goal of 8 minutes on 6 cores. It was never timed on a quiet machine.

## The promises

The counts say how often a promise was at stake with seed 4.

| Promise | How it was checked | Calls | Clients |
|---|---|--:|--:|
| P1, a key is charged once | One first answer for each key, and usage equal to the keys' bills | 10,064 | 14,778 |
| P2, what was acknowledged survives | Every key is looked up after all nodes were killed | 66,569 | 14,778 |
| P3, a resend gets the first decision | Each answer against the key's last lookup | 6,366 | 41,098 |
| P4, finish-only never charges | The same, and no charge that only such a call can have made | 3,165 | 538 |
| P5, the limit holds | The least that was taken against the most that the limit was | 27,633 | 2,886 |
| P6, `busy` and `moving` charge nothing | Callers give up at a refusal, and their keys must stay unknown | 263 | 1,588 |
| P7, reads are current and never fall | Each read against the calls before and beside it | 17,762 | 772 |
| P8, no wrong denial | Each denial against the most that can have been taken | 6,313 | 895 |
| P9, bad disks and clocks break nothing | Keys across a bad disk, and stamps under a wrong clock | 63,408 | |

| Promise of the manual | How it was checked | Count |
|---|---|--:|
| A hold that is called open still is, also from a kept answer, a join or a poll | Reserves were resent after a rival had ended their holds. Of these, 4,911 came within 2 s of a timeout | 10,924 |
| A hot workspace is split exactly | Its usage equals its allowed keys. Of the keys, 2,470 were given up at a refusal | 659,000 |
| A scope's work and price are billed once | Each scope's keys against the work that it did. Of these, 853 ran unchecked | 2,660 |
| Unchecked work stays within its cap | Each client reached the cap in an outage | 3 |
| A denied customer is not served unchecked | Scopes for that customer. Of these, 343 got no answer | 1,035 |
| `low_balance` comes once for each top-up | An exact model of one caller's balance | 76 |
| Each threshold of a subject or member comes once | The alerts against the bills of each party and period | 161 |
| The other alerts arrive, signed and true | Those that final periods made due | 30 |
| A final row says what paid | Its sources add up, and 11 rows met an exact model | 34 |
| Overrides bind, also in bulk | Decisions and reads against the sizes in force, with 28 bulk calls | 3,188 |
| The list of members is right | Its overrides, usage and missing members | 1,496 |
| The feed has each row once | Five readers against the calls | 25,327 |
| `feed --into` stores each row once | PostgreSQL's table against the feed | 12,326 |
| `backup --every` has all that it claims | Keys and final rows, in a cluster restored from it after the first was lost | 15,155 |
| A restore keeps what was acknowledged | Four restores, of a killed `--every`, an interrupted backup, one under a wrong clock and a salvage | 54,023 |
| A restore bills each logged line once | Two of those restores | 18,956 |
| Plans, suspension, rates, the gate, credit, rollover, refunds and soft limits | The rules that 0.7.0 had | 18,995 calls |

The run of calls also passed its 28 rules for statuses, holds, changes, periods and invoices.

## Can the check fail?

Each new rule has a doctored history among the checker's tests. A real record of the features was also doctored in a dozen places at once, and the rule for each place failed.
The check of the clients then ran against builds with a planted bug.

| Planted bug | Breaches |
|---|--:|
| A kept hold is handed out with no poll | 233 |
| `one-voter-confirms-a-hold`, under cuts | 17 |
| The same, with no cuts | 0 |
| `client-forgets-its-doubt`, under kills | 5 |
| The same, with one outage, before more callers were made to give up | 0 |
| `joined-resend-is-busy`, in two runs | 0 |

The last one cannot be seen from outside. The original call ends `unknown`, so it can always have made the decision. Only the tests of the router guard that rule.

## What the checker got wrong

- Its model counted credit as expired even if it was taken back afterwards. We took that for a wrong answer and had a fix written, until we found that [the API](../api/http.md) says otherwise. Such credit is in neither the take-back's `amount` nor `credit_expired`, which may surprise an accountant.
- It wanted a final row's `next_limit` to be the same after a restore. That field tells of the next period, which had ended meanwhile.
- It granted faster than its callers spent, so one run never reached a limit. A stalled split crashed it in any run without a certain workspace.

## Not checked

- Power cuts that lose unsynced writes, full disks, keys older than minutes, TLS, tokens, proxies, the console, purges, `vouch` and upgrades were left to other checks.
- No client was killed, so the loss of at most a second of work, and spools that pass between processes, rest on the clients' own tests. Estimates and the adapters for models' streams were not used, nor was Python's `AsyncClient`.
- The list of expired credit, a refund's `returned`, scheduled changes and `bench` itself were not judged. Java's `send` takes the same path as `bench`.
- No split was seen to take all its 30 steps. The listings showed 14 to 16 different numbers of ranges in each hot split, since faults hid some and the machine was crowded.
- The record cannot show which answers were kept, joined, polled or relayed. The planted bugs show that kept answers and polls were reached. Each node was hidden from its callers in turn to force relays, but nothing counted them.
- Speed, the time to recover, and the ten seconds that a continuous backup may lose were not judged. That backup was held only to the age that it claimed.
- The checker bounds each answer by the calls that overlap it, so it can miss a small error among racing callers.
