# Where the manual promised less than the requirements

## The manual of 0.4.0

A model listed 29 such places. Each was a bug to fix, or is a limit with a reason. Bugs that are still open are in the README.

| # | The caveat | Now |
|---|---|---|
| 1 | Measured on 24 servers, not 200 | Limit. No such fleet was at hand, and the README says what was measured |
| 2 | Storms take seconds to drain | Limit of speed. Nothing stays undecided |
| 3 | Seed 65002149; the simulation has no sockets or files | [Fixed](bugs/repair-makes-sleepers-a-quorum.md). Sockets and files would end exact replay, so tests on real processes cover them |
| 4 | Bad disks on a minority only; none with one replica | Limit. A decision is on a majority's disks, and nowhere else |
| 5 | Wrong clocks on a minority only | Narrowed: a step of most clocks is [no longer followed at once](bugs/most-clocks-jump-ahead-briefly.md). A lasting one cannot be told from a correction |
| 6 | `vouch` believes an old disk; both of a pair go on | Bugs: [old disks](bugs/vouch-for-old-disk.md), [pairs](bugs/both-go-on-alone.md) |
| 7 | Disks that lie on a majority, and nodes that lie | Limit. The data is then nowhere, and the requirements ask for crashes only |
| 8 | A live majority can wait | Limit. Each wait needs two faults, and `status` names it. In most a restarted disk may be old. Damaged records beside a down node wait only because such a replica gives no snapshot. A [majority's move](bugs/copies-beside-refusing-firewall.md) now waits too, with no fault |
| 9 | Two more losses in a repair | [Open](bugs/no-way-back.md). Waiting is the only safe course for this protocol |
| 10 | A node may refuse to start | Narrowed: [damage](bugs/grown-cluster-refuses-damage.md) is rebuilt from peers. With a range's only replica damaged, starting would misread the only copy. With both identity files lost it [rejoins](bugs/both-identity-files-lost.md) if every range decides without it |
| 11 | `vouch` can be refused | Limit. It is refused where the nodes know the operator to be wrong, or where a silent node may have decided more |
| 12 | Overage | Limit. Work that is done must be counted, and `used` must stay within the limit |
| 13 | `busy` while holds expire | [Fixed](bugs/expiring-holds-starve-decisions.md) where they cannot change the answer. Otherwise the alternative is a wrong denial |
| 14 | `unknown` for budget that is not fetched; timeouts beside a slow node | A claim in the log may still be granted, so `busy` would break P6. The timeouts are [fixed](bugs/far-voter-starves-reserves.md) |
| 15 | A refusal is true of one attempt | Limit. A node cannot see an attempt that is still on its way. The clients say `unknown` |
| 16 | `replayed` on a first answer; a lagging `Retry-After` | Limit. A node's resend is a resend. [Wrong waits](bugs/retry-after-counts-old-plans-holds.md) are fixed |
| 17 | A key counts as new after the retention | The API's own rule. A late change [no longer undoes](bugs/held-up-change-undoes-later.md) a later one |
| 18 | A grant's key may be forgotten early | Not so: it has a key record too. The manual now says that, and from when the retention runs |
| 19 | No time for `final`; rate limits have no monthly invoice | Limit: a deleted limit may be put again, and 40 periods are what the API promises. They [no longer block](bugs/old-rate-limit-blocks-all-invoices.md) other invoices |
| 20 | Further bounds | Limit. Every size needs one, and each is refused by name |
| 21 | Zone rules | Limit. The rules are the JDK's. Nodes agree on the bounds, and refuse if they lack the zone |
| 22 | Balancing undoes a move; lists are no snapshot | Limit. Neither touches a charge, and stale listings say so |
| 23 | A restore forgets what no log has | Limit, since that is then nowhere. [Revocations](bugs/restore-revives-revoked-tokens.md) are now applied |
| 24 | Restored work lands on the wrong side | Fixed: the bill is exact, or [named and refused](bugs/restore-under-other-zone-rules.md) |
| 25 | A salvage loses decisions | Limit. A majority's disks are gone, and the command names what may be wrong |
| 26 | Older nodes believe copies; old releases need an outage | Limit. Released code cannot be changed. A grown cluster's founder [now needs another seed](bugs/first-disk-without-seeds.md) |
| 27 | Clients leave work unbilled | Fixed for [ordinary exits](bugs/sigterm-exit-drops-async-bills.md). A killed process can send nothing, so the manual shows a log |
| 28 | No encryption at rest; revoked tokens in a cut | The tokens are [fixed](bugs/cut-off-part-honours-revoked-token.md). The rest would be features |
| 29 | The audit can miss a very short breach | Limit of what callers can see. The simulation checks every applied entry |

## The manual of 0.6.0

A model listed 15 places where it promised less than the requirements (X), 22 where it contradicted itself (Y), and 26 results that a warning excused (Z).
Where two pages disagreed, we kept the stronger promise if we could. Otherwise the table says why not, and both pages now say the same.

| Items | The caveat | Now |
|---|---|---|
| X1, X2 | Finished work can pass a hard or sliding limit, and a soft limit's holds can too. | This is a limit. Work that is done must be counted somewhere, and a soft limit exists to admit more. |
| X3 | A suspended workspace is denied what fits. | This is a limit. An operator asked for it, and any answer that is not final would be resent for ever. |
| X4, X5, Y7 | A late report bills more after its hold has ended, and in the present period. | This is a limit. Refusing it would lose work, and billing its own period could change a final invoice. |
| X6, Y2, Z22, Z23 | A single node, most disks, or a machine that is reverted with its memory can lose keys. | No fix is possible, since nothing that runs has a trace of what was lost. The promises now name all three. |
| X7 | A claim with no verdict gives `unknown`. | This is a limit. A claim in the log may still be granted, so `busy` would break P6. |
| X8 | A majority waits if one machine rebooted beside a dead one. | This is a limit. The rebooted disk [may be an old one](bugs/old-disk-with-no-witness.md), and `status` names the wait. |
| X9, Y9 | Only the keys of the last 1,000 ended credits are kept. | This is a bound. A grant's key is also kept for the retention, like any other. |
| X10 | A subject's usage reaches back one period. | This is a bound. Subjects are held in memory, and 40 periods would multiply it. |
| X11, X12 | Some loads leave calls undecided, or take seconds to clear. | Undecided calls are bugs, and the README lists those that remain. |
| X13, X15, Y18 | The large runs were made once, and Envoy, the image and the pods never ran. | That is still so, and the manual says it. We had no such fleet, no build of Envoy and no container engine. |
| X14, Z24 | `vouch` can lose charges, and needs `accept_loss` and a ticket. | No rule can tell a harmless one. It now [leaves a mark](bugs/vouch-leaves-no-mark.md), so that lost keys are not decided again. |
| Y1, Z21 | Old, copied or trial folders can decide a key twice. | It is open, and [no rule on the nodes can stop it](bugs/old-folders-of-moved-cluster.md). |
| Y3 | An old disk may have to be emptied after 65,536 dropped replicas. | It is [open](tombstones.md). |
| Y4 | `healthy` showed beside unready nodes. | It is fixed. |
| Y5, Z5, Z6 | A caller that is killed, or cannot reach the cluster for an hour, leaves work unbilled. | This is a limit. A client has no disk of its own, and a dead or blocked process sends nothing. |
| Y6 | Finished work can get `no_limit`, `too_old` or `conflict`. | The manual now says that it is never *denied*. Billing such a call could count it twice, or on no limit at all. |
| Y8 | A full heap refuses a new subject's or workspace's first charge. | This is a limit, since that charge needs new memory. |
| Y10 | A key cannot be refunded just before it is forgotten. | This is a limit. The key's record must outlast the refund that is under way. |
| Y11 | A final period's `limit` can fall. | The bill cannot change. The `limit` falls so that credit which has moved on is not counted twice. |
| Y12, Z10 | A PUT turned off what it left out. | It is fixed. |
| Y13 | A new anchor gave subjects a fresh budget. | It is fixed. |
| Y14, Y20, Y21 | Some names and keys are kept or logged. | An audit needs a grant's key, and an operator needs an open hold's. A purged name goes when its ranges merge. |
| Y15, Z18, Z19, Z20 | A restore lacks what is in neither its backup nor its logs. | No fix is possible, since that is then nowhere. The README lists the results that are wrong with whole logs. |
| Y16, Z1 | Without `first_sent_at`, a forgotten key counts as new. | No fix is possible. Such a call has the same bytes as a new one. |
| Y17 | `--founders` founds a cluster unasked. | It is a flag for tests, which works only on loopback or with `--testing`. |
| Y19 | One benchmark counted answers that nobody explained. | It has not come back, and the page of figures now says so. |
| Y22 | A range's majority refused when it was cut off from most nodes. | It is [fixed](minority-of-clocks.md). |
| Z2, Z8 | A bare change that is delayed can undo a later one, and a proxy's resend can get `busy` for a charge that was made. | No fix is possible. A node cannot tell a late copy from a new call without a key, version or ticket, and the clients always send one. |
| Z3, Z4 | A gateway billed retries and requests that were not served. | The shipped settings now give each request an id and withdraw it if it is not served. The README lists what remains. |
| Z7 | A scope does not grow its hold. | Growing it would be a new feature. Its work is still billed once. |
| Z11 | A refund revived credit that had been taken back. | It is [fixed](wallet.md). |
| Z12 | A replaced limit counts from zero. | A change of softness, anchor or zone no longer does. Any other replacement counts something else. |
| Z13 | A change in a key's millisecond could miss its refund. | It is fixed. |
| Z14, Z16 | Alerts and rows of an export could be missing. | An outage no longer skips a `final` alert. A node that is short of memory must drop something, and counts the alerts that it drops. The rest are [open leads](open-leads.md). |
| Z9 | A caller's key can collide with a scope's. | It is an open lead. |
| Z15 | Rows, periods and labels are kept only up to a bound. | Every size needs a bound, and a read beyond one is refused. Labels beyond theirs are still counted. |
| Z17 | A rehearsed restore sent real alerts. | It is fixed. |
| Z25, Z26 | Nothing is encrypted at rest, and a cut-off node honours a revoked token for about 12 s. | Encryption would be a new feature. A shorter trust would cost every caller its token at each failover. |
