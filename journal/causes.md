# The causes of the bugs

This page groups the 639 reports in [bugs/](bugs/) by cause. Read it before you add a mechanism, since most new bugs are of a kind that is already here.

The groups are model-labelled. One model read each report's title and the first 190 characters of its cause, and gave it one label, with no second opinion.
Many reports have several causes or tell of several bugs, so the counts are exact for the labels and only rough for the bugs. They also show where the testing went.
[causes.csv](causes.csv) has every label, and `cut -d, -f2 journal/causes.csv | sort | uniq -c` counts them. [Earlier bugs](bugs-found.md) that have no report of their own are left out.

A rule prevents 3 of the causes, with 136 reports, though the code that follows a rule can still be wrong. It prevents a part of 12 more, with 342.
**No rule yet prevents 7 causes, with 155 reports.** Only tests stand against those.

| Cause | Label | Reports | Does a rule prevent it? |
|---|---|--:|---|
| [A restore guessed what no log says](#a-restore-guessed-what-no-log-says) | `restore-guessed` | 71 | Yes |
| [An old or copied folder passed for the real one](#an-old-or-copied-folder-passed-for-the-real-one) | `old-or-copied-folder` | 59 | Partly |
| [Credit, refunds and replaced limits were reckoned case by case](#credit-refunds-and-replaced-limits-were-reckoned-case-by-case) | `credit-arithmetic` | 50 | Yes |
| [A call in doubt was repeated, or taken for refused](#a-call-in-doubt-was-repeated-or-taken-for-refused) | `late-or-repeated-call` | 41 | Partly |
| [A wrong clock was believed, or a right one was not](#a-wrong-clock-was-believed-or-a-right-one-was-not) | `clock-believed` | 39 | Partly |
| [Status or readiness took a partial view for the whole](#status-or-readiness-took-a-partial-view-for-the-whole) | `health-from-partial-view` | 38 | No |
| [A client's scope lost or misbilled its work](#a-clients-scope-lost-or-misbilled-its-work) | `scope-lost-work` | 37 | Partly |
| [An export, alert or view left something out](#an-export-alert-or-view-left-something-out) | `view-left-things-out` | 28 | No |
| [A move, drain or repair met a state that it had not foreseen](#a-move-drain-or-repair-met-a-state-that-it-had-not-foreseen) | `placement-missed-a-state` | 25 | No |
| [Two releases disagreed](#two-releases-disagreed) | `mixed-releases` | 24 | Partly |
| [Memory or work had no bound, or the wrong one](#memory-or-work-had-no-bound-or-the-wrong-one) | `unbounded-cost` | 24 | Partly |
| [Legal calls passed a hidden cap](#legal-calls-passed-a-hidden-cap) | `legal-state-passed-a-cap` | 24 | Partly |
| [A fixed wait was too short, or too long](#a-fixed-wait-was-too-short-or-too-long) | `fixed-wait` | 23 | Partly |
| [A backup or salvage took the wrong source](#a-backup-or-salvage-took-the-wrong-source) | `backup-took-wrong-source` | 22 | No |
| [A proxy never says a thing twice](#a-proxy-never-says-a-thing-twice) | `proxy-never-resends` | 22 | Partly |
| [Input was read as something that it did not say](#input-was-read-as-something-that-it-did-not-say) | `input-misread` | 20 | Partly |
| [A disk's error was taken for something else](#a-disks-error-was-taken-for-something-else) | `disk-error-misread` | 19 | No |
| [A caller stayed on a bad path](#a-caller-stayed-on-a-bad-path) | `stuck-on-a-bad-path` | 19 | Partly |
| [Events were judged out of their order](#events-were-judged-out-of-their-order) | `events-out-of-order` | 15 | Yes |
| [Nobody ended a wait](#nobody-ended-a-wait) | `wait-that-nobody-ends` | 15 | No |
| [A token or secret was judged wrongly](#a-token-or-secret-was-judged-wrongly) | `token-judged-by-old-copy` | 11 | Partly |
| [A runtime or tool did something unexpected](#a-runtime-or-tool-did-something-unexpected) | `tool-surprised` | 8 | No |
| [The fault was in a test, or was only suspected](#the-fault-was-in-a-test-or-was-only-suspected) | `not-the-product` | 5 | None is needed |

## A restore guessed what no log says

A restore had its own copy of the ledger's arithmetic, and later a search among likely orders. Each fix added a guess and moved the edge.

A restore [makes the calls again on the real ledger](restore-replay.md), and calls a bill exact [only where no order can change it](exact-or-named.md). It names every other workspace.

- Guarded by: `RestoredCustomersTest`, `RestoreDifferentialTest`
- [A restore repaid a subject's overage with room that it never had](bugs/restore-repays-subjects-by-wrong-size.md)
- [A restore carried a user's counter on where the cluster had not](bugs/restore-links-users-counters-wrongly.md)
- [A restore tried only the extreme orders of holds](bugs/restore-tries-only-extreme-orders.md)

## An old or copied folder passed for the real one

Raft assumes one process for each identity, and a disk that never forgets. Nodes tried to tell otherwise from silence, addresses and hearsay.

The [lives](lives.md) of an identity are ordered, and each run [signs the log](histories.md), so histories are compared exactly. No rule can stop two sets of copies that never meet, or make a wrong `vouch` safe, as the [promises](../docs/promises.md#where-they-end) say.

- Guarded by: `LivesTest`, `HistoryCheckTest`, `RestartRecoveryTest`
- [A copy that had run on another network erased the cluster's keys](bugs/forked-folder-put-back.md)
- [A folder from a trial passed for an old disk](bugs/trial-folder-passes-for-old-disk.md)
- [Copies took over from a majority that was only cut off](bugs/copies-beside-cut-off-originals.md)

## Credit, refunds and replaced limits were reckoned case by case

What each grant had paid was worked out from a period's total, and each kind of change carried over a different part of a limit.

One [wallet](wallet.md) stores what each source has paid, and a successor shares its predecessor's size. A [separate reference](reference.md) must give the same bills. Subjects' counters lie outside the wallet, and have a model of their own.

- Guarded by: `AgainstReferenceTest`, `WalletLawsTest`, `SubjectsModelTest`
- [A refund returned a promotion in place of paid credit](bugs/refund-gives-back-other-credit.md)
- [Work held across an expiry was paid again by the next purchase](bugs/hold-across-expiry-eats-later-credit.md)
- [An overrun after a new anchor spent the size twice](bugs/overrun-after-new-anchor-spends-size-twice.md)

## A call in doubt was repeated, or taken for refused

A copy of a call arrived after its caller had given up, or a later refusal hid an attempt that had counted.

A decision has a key, a change needs a fresh [ticket](tickets.md), and all clients share one table of the refusals that end a doubt. A bare PUT with no ticket or `if_version`, and a report with no number, still look new when they come late.

- Guarded by: `LateChangeTest`, `TicketsTest`, `DoubtsTest`
- [A PUT or DELETE that was given up on undid a later one](bugs/late-unkeyed-put.md)
- [A late copy of a token's making or revoking undid a later change](bugs/late-making-revives-revoked-token.md)
- [One change of the directory was made twice, and undid a later one](bugs/admin-change-made-twice.md)

## A wrong clock was believed, or a right one was not

A node kept its time until it was outvoted, or some code read the machine's clock instead of the cluster's.

A node acts on a time [only while a majority has confirmed it](clocks.md#the-rule), and applying an entry depends on the log alone. Most of a range's clocks must still be right, and the rule has exceptions for clusters that have lost most nodes.

- Guarded by: `AgreedTimeTest`, `TimeWitnessTest`
- [A node whose clocks leapt ahead stamped that time for good](bugs/both-clocks-leap-ahead.md)
- [After a step back, keys were dated too early and forgotten](bugs/most-clocks-jump-back-forgets-keys.md)
- [One machine's clock became the cluster's time](bugs/one-machines-clock-sets-the-time.md)

## Status or readiness took a partial view for the whole

A range or node that nobody had reported counted as sound, and an old report counted as new.

No rule prevents this, since reports always lag. The simulation [compares `status` and readiness with the replicas themselves](simulation.md#status-and-readiness), which finds such faults only in the states that its seeds reach.

- Guarded by: `StatusCheck`, `ReportedHealthTest`
- [`status` said healthy while half of a new cluster's ranges had never run](bugs/half-founded-says-healthy.md)
- [A node was ready without a range that it had never heard of](bugs/ready-without-an-unknown-range.md)
- [`status` said healthy in an outage, with no range known](bugs/status-healthy-with-no-range-known.md)

## A client's scope lost or misbilled its work

Work lived only in the caller's memory, across exits, signals, cancellations and second tries, in three runtimes.

A scope [reports totals that never fall](java-scopes.md) as it runs, and never resumes a hold. So a lost process costs about a second of work while the cluster is in reach. No rule covers each runtime's ways of exiting in an outage, which are tested one by one.

- Guarded by: `ScopesTest`, `ExitInOutageTest`
- [SIGTERM lost an asyncio worker's bills](bugs/sigterm-exit-drops-async-bills.md)
- [Java lost what streams counted while the app drained](bugs/java-drain-after-sigterm-unbilled.md)
- [A `multiprocessing` worker's exit dropped its bills](bugs/forked-worker-drops-bill-silently.md)

## An export, alert or view left something out

An invoice, an alert, a forecast or the console looked only at live limits, the present period or a part of the state.

No rule prevents this. An export fails if it knows that it lacks a period, and `Retry-After` is tested against the room that a workspace then has. Each new view must still remember deleted, replaced and purged limits by itself.

- Guarded by: `ExportCommandTest`, `FinalAlertsTest`, `RoomOutlookTest`
- [An invoice read over HTTP left out replaced and deleted limits](bugs/invoice-omits-replaced-limits.md)
- [An export silently lacked a purged workspace](bugs/export-omits-purged-workspace.md)
- [`Retry-After` ignored credit, rollover and a scheduled change](bugs/retry-after-ignores-credit-and-plans.md)

## A move, drain or repair met a state that it had not foreseen

Placement is many local choices, and two of them, or one and a fault, left a state that none would leave again.

No rule prevents this. The simulation demands progress once its faults have healed, and each state that was found has a test.

- Guarded by: `StalledRepairTest`, `RepairTest`
- [The drain of a full node never ended once it had missed a split](bugs/full-node-never-drained.md)
- [A node that missed a merge and a split could not stand in for a dead one](bugs/missed-merge-and-split-beside-dead-node.md)
- [A restart left a lone node's drain stuck on two voters](bugs/lone-node-drain-sticks-as-pair.md)

## Two releases disagreed

A fix changed what an answer or a stored byte meant, or had to wait for a format that the cluster could not reach.

A new command or meaning [waits for a cluster format](upgrades.md) that every member has. Stored data of each release is opened in tests, and `./tallyhall test upgrade` upgrades real nodes under load. Nothing forces a change to use that gate, and it does not cover old clients.

- Guarded by: `ReleasedDataTest`, `UpgradeTest`
- [Clients of 0.6.0 dropped a bill after an expired hold was released](bugs/old-client-drops-bill-after-lapsed-release.md)
- [A vouch during the upgrade from 0.6.0 let lost keys be decided twice](bugs/vouch-during-upgrade-decides-keys-twice.md)
- [During an upgrade, a read by period was refused for good](bugs/period-read-fails-during-upgrade.md)

## Memory or work had no bound, or the wrong one

A bound counted calls or bytes on the wire, while the cost was heap or time on the decision thread.

Each workspace has a [share of the heap](state-bounds.md), requests count as their parsed size, and tests [count the steps of one entry](bounded-entries.md). The [known issues](../README.md#known-issues) list work that is still quadratic.

- Guarded by: `BoundedEntriesTest`, `SmallHeapTest`, `MemoryTest`
- [Legal batches of wide charges ended a node](bugs/many-meter-names-fill-heap.md)
- [One workspace's grants and expiring holds stalled all others](bugs/many-grants-and-holds-freeze-other-tenants.md)
- [One workspace's reads of past usage stalled the others](bugs/past-usage-reads-freeze-node.md)

## Legal calls passed a hidden cap

A field, list or sum had a limit that nothing tied to what callers may do. The code then threw on every replica, or silently dropped the oldest.

An exception now [costs one call or one range](containment.md), and no node. That limits the harm and does not prevent the bug, so a [fuzzer of legal calls](call-fuzzer.md) looks for more. It cannot see a silent drop that breaks none of its checks.

- Guarded by: `ContainmentTest`, `CallFuzzTest`, `ExtremeAmountsTest`
- [A workspace's 2,049th meter billed its first](bugs/new-meter-bills-the-first.md)
- [One workspace's deleted limits stopped a majority](bugs/many-deleted-limits-stop-every-node.md)
- [Long holds erased a subject's counters](bugs/long-jobs-erase-subjects-counters.md)

## A fixed wait was too short, or too long

A timeout that suited a near and idle peer never let a far or starved one finish.

Waits [stretch by what has been measured](slow-peers.md). Nothing stops a new constant, and the [known issues](../README.md#known-issues) list the waits that remain.

- Guarded by: `SlowLinksTest`, `SlowPeerTest`, `WaitsTest`
- [A far node was neither drained nor used for repair](bugs/far-node-never-drained.md)
- [Beside a far voter, reserves, reads and changes were never answered](bugs/far-voter-starves-reserves.md)
- [The HTTP clients hung up before a slow node could answer](bugs/far-leader-outlasts-http-attempts.md)

## A backup or salvage took the wrong source

One failed call made a copy seem lost, a worse replica was chosen, or a holder's image stood in for home's.

No one rule prevents this, and each case has its test. A salvage says where each range's data came from, and the simulation backs up and restores in half of its seeds.

- Guarded by: `SalvageSourcesTest`, `BackupCompletenessTest`, `SalvagedCustomersTest`
- [A failed `stat` made `backup` delete sound backups](bugs/failed-stat-destroys-backups.md)
- [One failed read sent a salvage to a replica with a shorter log](bugs/salvage-takes-worse-survivor.md)
- [A salvage wrote off the ranges of a survivor that was restarting](bugs/salvage-hides-absent-survivor.md)

## A proxy never says a thing twice

One node held the only copy of a bill, or a proxy charged a request and then dropped it.

Gateways [take no finished work](gateways-take-no-finished-work.md), which is [billed from the proxy's log](billing-from-an-access-log.md) instead. A request can still be billed and not served, as behind Traefik when the application stops.

- Guarded by: `GateTest`, `LogFollowerTest`
- [A killed node lost the records of its last 2 s](bugs/kill-loses-records-under-way.md)
- [Each request that Envoy denied billed 1](bugs/envoy-bills-denied-requests.md)
- [A full queue dropped Envoy's records](bugs/gate-drops-records-for-want-of-room.md)

## Input was read as something that it did not say

A missing field got a default, an unknown one was ignored, or two readers took one file differently.

An unknown field is refused, and an omitted one keeps its value. Odd forms of CSV, times and names are tested only one by one.

- Guarded by: `BadInputTest`, `OmittedFieldsTest`, `WorkFileTest`
- [A PUT turned off every option that it left out](bugs/put-turns-off-omitted-fields.md)
- [A restore misread a log that a database had saved](bugs/csv-log-loses-fields.md)
- [An import misread notes and groups of four digits](bugs/import-misreads-notes-and-groups.md)

## A disk's error was taken for something else

A failed call read as an empty folder, a passing error as lasting damage, or a failed sync as a good one.

No rule covers every use of a file. A failed read is tried again and is not stored as a loss, a failed write to the log stops the node, and the simulation makes disks fail.

- Guarded by: `FailedReadTest`, `FolderDiskTest`, `NodeFileSyncTest`
- [A failed `stat` read as an empty folder](bugs/failed-stat-erases-identity.md)
- [A restart trusted a frame whose sync had failed](bugs/failed-sync-trusted-after-restart.md)
- [One failed read stopped most workspaces for a day](bugs/passing-read-error-stops-workspaces.md)

## A caller stayed on a bad path

A client or forwarder kept a dead connection, a node that was cut off, or a route into another cluster.

A client is pinned to one cluster, and the [router](routing.md) leaves a leader that refuses even pings. Each client and proxy still has its own way of leaving a dead connection.

- Guarded by: `ClusterPinTest`, `RouterTest`, `ConnectionFaultsTest`
- [A node forwarded calls to another cluster](bugs/calls-forwarded-to-other-cluster.md)
- [One dead connection cut a Java client off from a healthy leader](bugs/java-keeps-dead-connection.md)
- [With one link cut, ready nodes never got a third of their calls decided](bugs/one-cut-link.md)

## Events were judged out of their order

Expiries, changes and ends of periods applied as their sweepers ran, or home judged from figures of different instants.

Due events apply [in the order of their instants](due-order.md), and credit moves [only between budgets that home knows exactly](exact-credit.md). The stated exception is work beyond a hold in a split workspace.

- Guarded by: `DueOrderTest`, `EitherOrderTest`
- [Credit ended before a hold that had expired earlier](bugs/credit-ends-before-earlier-hold.md)
- [After an outage, subjects' expired holds were billed by the wrong plan](bugs/outage-reorders-users-holds-and-downgrade.md)
- [`check` added up holds that were never open together](bugs/check-adds-holds-never-open-together.md)

## Nobody ended a wait

Two steps waited for each other, or the duty to wake one lay only in a former leader's memory.

No rule prevents this, and the order of events above adds waits. Random histories demand that every wait ends once the ranges are back.

- Guarded by: `CircularWaitsTest`, `CallFuzzTest`
- [A due change and the holds behind it waited for each other](bugs/due-change-waits-for-later-holds.md)
- [A holder's waiting commits were never told to claim again](bugs/holder-never-told-to-claim-again.md)
- [One aborted PUT during a failover made a node answer `moving` for ever](bugs/reset-put-wedges-gate.md)

## A token or secret was judged wrongly

Most often a node judged a token by a copy of any age. A few reports are of wrong scopes, or of secrets that could be seen or guessed.

A node judges tokens only by a copy that has lately been confirmed, and the directory judges each change. The other faults have only their own tests.

- Guarded by: `SettingsTrustTest`, `TokenChangesTest`
- [A restarted node accepted tokens that were revoked while it was down](bugs/restarted-node-accepts-revoked-token.md)
- [A cut-off part of a cluster honoured a token whose revocation had succeeded](bugs/cut-off-part-honours-revoked-token.md)

## A runtime or tool did something unexpected

A logger blocked, a browser cached an answer, or `tar` kept its owners.

No rule can prevent this. `./tallyhall test release`, `clients` and `console` run the real tools.

- [A stalled reader of the log stopped the cluster](bugs/stalled-log-reader-stops-cluster.md)
- [Under gevent the blocking Python client blocked SIGTERM for the whole process](bugs/python-gevent-ignores-sigterm.md)

## The fault was in a test, or was only suspected

These reports are of a wrong test, or of leads that were tried together.

- [The simulation's check of `status` missed a node's brief return](bugs/status-check-misses-a-brief-return.md)
