# Where 0.4.0's manual promised less than the brief

A model listed 29 such places. Each was a bug to fix, or is a limit with a reason. Bugs that are still open are in the README.

| # | The caveat | Now |
|---|---|---|
| 1 | Measured on 24 servers, not 200 | Limit. No such fleet was at hand, and the README says what was measured |
| 2 | Storms take seconds to drain | Limit of speed. Nothing stays undecided |
| 3 | Seed 65002149; the simulation has no sockets or files | [Fixed](bugs/repair-makes-sleepers-a-quorum.md). Sockets and files would end exact replay, so tests on real processes cover them |
| 4 | Bad disks on a minority only; none with one replica | Limit. A decision is on a majority's disks, and nowhere else |
| 5 | Wrong clocks on a minority only | Narrowed: a step of most clocks is [no longer followed at once](bugs/most-clocks-jump-ahead-briefly.md). A lasting one cannot be told from a correction |
| 6 | `vouch` believes an old disk; both of a pair go on | Bugs: [old disks](bugs/vouch-for-old-disk.md), [pairs](bugs/both-go-on-alone.md) |
| 7 | Disks that lie on a majority, and nodes that lie | Limit. The data is then nowhere, and the brief asks for crashes only |
| 8 | A live majority can wait | Limit. Each wait needs two faults, and `status` names it. In most a restarted disk may be old. Damaged records beside a down node wait only because such a replica gives no snapshot. A [majority's move](bugs/copies-beside-refusing-firewall.md) now waits too, with no fault |
| 9 | Two more losses in a repair | [Open](bugs/no-way-back.md). Waiting is the only safe course for this protocol |
| 10 | A node may refuse to start | Narrowed: [damage](bugs/grown-cluster-refuses-damage.md) is rebuilt from peers. With a range's only replica damaged, starting would misread the only copy. With both identity files lost it [rejoins](bugs/both-identity-files-lost.md) if every range decides without it |
| 11 | `vouch` can be refused | Limit. It is refused where the nodes know the operator to be wrong, or where a silent node may have decided more |
| 12 | Overage | Limit. Work that is done must be counted, and `used` must stay within the limit |
| 13 | `busy` while holds expire | [Fixed](bugs/expiring-holds-starve-decisions.md) where they cannot change the answer. Otherwise the alternative is a wrong denial |
| 14 | `unknown` for budget that is not fetched; timeouts beside a slow node | A claim in the log may still be granted, so `busy` would break P6. The timeouts are [fixed](bugs/far-voter-starves-reserves.md) |
| 15 | A refusal is true of one attempt | Limit. A node cannot see an attempt that is still on its way. The clients say `unknown` |
| 16 | `replayed` on a first answer; a lagging `Retry-After` | Limit. A node's resend is a resend. [Wrong waits](bugs/retry-after-counts-old-plans-holds.md) are fixed |
| 17 | A key counts as new after the retention | The contract's own rule. A late change [no longer undoes](bugs/held-up-change-undoes-later.md) a later one |
| 18 | A grant's key may be forgotten early | Not so: it has a key record too. The manual now says that, and from when the retention runs |
| 19 | No time for `final`; rate limits have no monthly invoice | Limit: a deleted limit may be put again, and 40 periods are the contract's. They [no longer block](bugs/old-rate-limit-blocks-all-invoices.md) other invoices |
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
