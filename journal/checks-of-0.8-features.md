# Checks of 0.8's features

A model that had written none of this code used the new features as the manual describes them, on real processes, and read their code.
The machine was shared and at a load of 30 to 130, so nothing here is a timing.

## What was found

Each has a test that now passes. The first four were seen to fail before their fixes, and the fifth was found by reading.

| Fault | Cause | Fix |
|---|---|---|
| In all three clients, a customer who was out of tokens ran unchecked. They had then been denied on a second meter, such as a rate, and allowed on that one. | A client kept one denial for each customer, so the second replaced the first. | It keeps a time for each meter. |
| In Python and TypeScript, a stream with usage in every chunk passed its budget without end. | The adapter gave each chunk to `set`, which neither grows a hold nor stops the work. | A chunk with an unfinished choice also asks for room. Java's lines already did. |
| A salvage over the last backup could never be restored, if that backup's `later` image of a home was damaged. It cannot be run again into that folder. | A run checked only each part's first image, and the salvage went on naming the other. | It checks both, and leaves out a damaged `later` one, as it does one that it cannot copy. |
| A spool on a full disk gained a file with every try. | The draft stayed when its write failed. | It is deleted. |
| Python took an `async` function as its spool, and never awaited it, so a kill would lose every bill in silence. | TypeScript awaits its function, which invites this. | It is a `ValueError`. |

## What was run

| Feature | Run | Result |
|---|---|---|
| Unchecked and priced scopes | Six processes in three languages, of which three shared a folder and three had a function. Their 1,440 scopes had prices, growth and subjects, and waits of 2 to 300 ms. The cluster had five splits, three freezes and two kills, and each process was killed every 25 to 60 s. Three languages then settled all 1,194 queued bills at once, each in its own order. | The feed had the exact tokens and money of each of the 1,390 scopes that ended, and never too much for the 50 that were killed. One of those lost 1.16 s of work, against a promise of one second, at a load of over 100. Nothing stayed held or spooled. |
| `settle` | Bills after an expired, denied, committed or refunded key, for a suspended or deleted workspace, on sliding and concurrent limits, and of 2^53 - 1. Then text that is no bill. | Each was billed once or refused. Python raised on JSON nested 100,000 deep, and now answers `invalid`. |
| What paid, and `returned` | 120 random customers for three periods of a minute, a third of them split, with grants, expiry, rollover, soft limits, holds, refunds and take-backs. The nodes went from 0.7.0 to this release within the first period. | Credit was conserved, apart from refunds to a grant that was taken back, which the manual says are lost. The payers added up, `returned` was right, and each `final` alert had its row's figures. |
| | The 60 customers without holds or refunds, against a separate model. | 54 agreed in every row. The other six each had work within a second of an expiry, which the run's log was too coarse to order. |
| `alert_below` | Those 120 customers, and ten stories both split and unsplit: grants that end, expire or are taken back, a new anchor, period or plan, and a deletion. The receiver failed a fifth of its calls, and in the stories each node was killed. | No funding had two ids, and no low balance went untold. |
| Subjects' alerts | 1,800 charges, records, commits and expiries, through those kills and four requests to split. | All 695 thresholds came, each under one id. |
| `feed --into` | PostgreSQL 15, with 469 rows whose names had quotes, backslashes, SQL and rare code points. The follower and the database were killed, the database turned read-only, and two followers shared a cursor. | Every row was equal, and the views' sums were exact beyond 2^53. Missing rights and another encoding gave clear errors. |
| The HTTP body parser | 18,000 mutated bodies on twelve endpoints, sent to 0.7.0 and to this release. | In the last 6,000, with the announced changes masked, two answers differed. Both were denials of a valid charge, to which only this release gave a `retry_after_ms`; the cause was not traced. In the first 12,000, 180 differed, and the 11 that were read were the announced change to a plan's PUT. |
| `earlier_home` | Read, and tried in the in-memory cluster. | No fault in it. The damaged `later` image was found beside it. |

## Wrong guesses

- **That a second salvage would drop `earlier_home`.** A folder that holds a salvage takes no further run.
- **That PostgreSQL had lost U+10FFFF.** `psql` leaves it out when it prints. The stored bytes were right.

## Limits that were read in the code, and not run

- A client never hears a denial that comes after a scope's wait, and billing frees the cap. So with a wait below the round trip, no limit binds. The clients' page now says so. A record's `shortfall` could close the customer.
- If a reserve is in doubt and its resend gets `no_limit` or `unauthorized`, it ends `unknown`. Python and Java then start unchecked, as the page allows, and TypeScript refuses.
- A hold that cannot grow does not close its customer, since a smaller scope may still fit.

## What was not tried

- A spool across a fork or a power cut, on a network folder, or made read-only while in use. The tests run as root, which ignores a folder's mode.
- A restore under spools, alerts or `feed --into`, beyond the authors' own tests. A purge with `alert_below`.
- A pooler in front of PostgreSQL, or TLS to it.
- Holds that outlast a whole period, and over 1,000 expiries in one.
- A salvage on real processes, traces, and the example API.

## A second check: the month's end, default copies, whole copies, backups and members

Another model, which had written none of these, checked them at a load of 35 to 60.

| Fault | Cause | Fix |
|---|---|---|
| Acknowledged keys were lost with one disk, while a second node was behind and a third was full. `FullNodeTest` shows it. | A replica that had missed a split gave up all the records within its old bounds, each time that its copy did not fit. A range that had been split from it had caught up there, and voted. | It leaves out the positions of later owners. |
| A customer who went to a larger plan at a period's end got a `low_balance` for the old size, which an automatic top-up would pay. On a real node, all 120 such customers did, also before the month's end was paced. | The new period was judged before the change was made, by a look or by the wallet's step. | No balance is judged while a change is due. |
| A repeated DELETE of the default plan got `not_found` while some ranges still gave that plan to sign-ups. | Only `ok` waited for the copies. | `not_found` and `conflict` wait too. |

The first and third were found by reading, and then shown by tests. Each test was seen to fail before its fix.

### What was run

For the month's end, 250 random customers with hourly, anchored limits sent the same 8,500 calls to two clusters. They passed two period ends, with most calls in the 35 s before and the 15 s after, and 1,000 to 4,000 other workspaces fell due just ahead of them.
They cut, deleted and replaced limits, changed plans and anchors at once and from an instant, granted, took back, refunded and purged.

| Run | Result |
|---|---|
| One node, against the commit before the month's end was paced | No answer or invoice differed. |
| The same on three nodes, with splits, and a kill before each end | None differed. |
| The same with a backup in each last minute, restored after the end | None differed. |
| Two new nodes and one of 0.7.0, with kills, against 0.7.0 | None differed. |
| One node against 0.7.0, without the fields that 0.8.0 adds | Thirty customers had further rows, all of deleted limits without work. |
| Charges of 90% of the size just after the end, with credit or rollover still to move | No false threshold or balance. |
| 1,500 raises of a soft limit that were due 1 s before the end | Each `final` alert equalled the invoice. |
| 11,300 sign-ups on five nodes beside 55 changes of the default, while pairs of nodes were frozen or killed | None got a plan older than the last acknowledged change. 566 were allowed while the plans were away. |
| Four runs of `backup --every 1`, with 36,000 to 74,000 keys, scarce split budgets and a second command. Between them they had splits, merges, kills and freezes of nodes, five kills of the command, and a disk that filled up during proofs. Two took no proof. | After each restore, no key from before the backup's stated time was missing or changed. Every `used` and `held` equalled the sum of its keys, in the three runs that checked that. |
| A node with 470,000 keys and no room for a second copy, which had missed a split. It was killed four times as it caught up, three of them with a second node down. | Once it had heard from both peers, 118,000 sampled keys replayed with either of them down, and the usage was exact. |
| 79,200 overrides in bulk and 132 lists of 704 members, through splits and kills; 25 malformed calls and nine files | All equalled a model. Bad input changed nothing. |
| `feed --into` with 60,000 rows of 64 meters, odd text, two followers on one cursor, and a role with three connections | Every row came once, within the usual heap. The second follower and the role got clear errors. |

The alerts of 5 to 22 customers differed in each run. Most had only another `next_limit` or `deleted`, which are as of the alert's time. Two kinds remain, and both were seen only after an outage or a leap of the clock:

- If credit expires within a period, and the expiry is worked off after that period's end, a threshold that only the expiry reaches is not sent.
- If a plan that was due in an outage turns a limit's alerts on or off, a period without work may gain or lose its `final` alert.

Both were later reproduced, by running 24 changes of plan and one expiry with and without an outage, split and unsplit.
An empty period lost its alert only if its limit was deleted or replaced. A read then has no row for it, so the manual's promise holds.
A period gained one if the old limit rolled over. It seems that the wallet stores the later periods before the change is made, so that they are watched with the old list.
That and the missed threshold are [known issues](../README.md#known-issues). An exact threshold needs the usage as of each expiry, which takes a census in a split workspace.

A node that has missed a split cannot vote for the new ranges until it has heard from both peers. So if it returns as another node goes down, those ranges wait for that node, as `status` says.

### Wrong guesses

- **That a paced change could follow its period's `final` alert.** A period with a change due has no limit yet, and so is not judged.
- **That a charge ahead of its wallet would be judged against the size alone.** The same rule covers it.
- **That a copy under way could rely on files that are given up.** Any loss ends every copy on the node.

### What was not tried

- Periods of a minute, moves of replicas, and a restore with logs around a period's end.
- `--part` with `--every`, `--keep-hours 0`, and a salvage over quick rounds.
- Limited tokens on the bulk call, lists during a purge, a pooler, and the console.
