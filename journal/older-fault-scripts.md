# Older fault scripts that no longer got through their set-up

Models that tested earlier releases left 322 scripts, each of which shows one bug. On the way to 0.7.0, 46 did not exit 0, and two of those show open bugs.
A model adapted all but one of the others, or found that they needed no copy. [Earlier copies](changed-tests.md) were not kept and had to be made again, so these are in [testing/fixed-faults](../testing/fixed-faults), which `./tallyhall hunt` runs.

Each result is from one run on `155b9780`, on three cores of a very busy machine, unless it says otherwise. The copies were not run on the releases that had the bugs, nor with their other options.

## Copies

| Script | Change | Result |
|---|---|---|
| `all-logs-damaged-goes-on` | One lane. Frames are padded now, so it zeroes the last frame's sector without waiting for one that ends amid a sector | The cluster waits, and decides nothing again |
| `both-go-on-alone` | The pairs come from a repair whose learner dies, since a pair no longer grows. A vouch must be accepted, and on one side only | One side went on, and no key was decided twice. That side decided nothing, which is [now fixed](bugs/last-node-has-no-time.md) |
| `calls-forwarded-to-other-cluster` | `restore --single` into an empty node | 480 of 480 charges kept, and no key decided twice |
| `java-client-follows-address-to-other-cluster` | The same | 240 of 240 kept, and 24 of 24 replayed |
| `copies-while-originals-stopped` | The copies are adopted | No original is ready, and no key is decided twice |
| `displaced-original-of-two` | The copy need not become ready, and node0 answers the audit | The copy waits; 7 of 7 kept |
| `vouch-revives-replaced-original` | The move gets the vouch that its log asks for. Both vouches accept a loss | The second vouch is refused |
| `lone-copy-never-asks` | `init --single` | The copy is marked, and decides nothing |
| `init-existing-opens-old-disk` | It builds 0.5.0, upgrades by a full stop, and runs `init --existing` even without the advice | 24 of 24 kept, and none decided twice |
| `third-node-believes-its-wrong-clock` | The node with the wrong clock replaces a removed third node. `FROM=1` is gone | No stamp is ahead, and no hold expired |
| `removed-node-keeps-its-votes` | A ticket | Rebuilt |
| `records-missing` | One lane | 0 of 1,000 charged again |
| `replica-never-rebuilt` | 70,000 holds with long keys make the large state. Its 70,000 grants had not ended after 1,000 s, which was not traced | Ready after 21 s |
| `full-disk-keeps-expired-keys` | One lane. Both clocks leap by 30 hours, twice, since a file ages only by the monotonic one | None kept, and the charge is allowed. The disk kept 75 MB free, so a wholly full one was not tried |
| `disk-full-other-language` | Its own variable no longer begins with `TALLYHALL_` | No node stopped |
| `node-file-sync-failure-ignored` | A ticket | Exit code 70 |
| `gate-drops-records-for-want-of-room` | Each record has an amount | 6,000 of 6,000 billed |
| `stop-closes-ports-before-proxies-notice` | The same | 68 of 68 billed |
| `nginx-gate-bills-refused-users` | The disks stall for 10 s, since nginx now outlasts 4 s. The control stalls nothing | 0 of 20 refused users billed |
| `stale-node-refuses-valid-token` | A ticket | None refused; 1,275 of 1,275 billed |
| `grant-cannot-be-taken-back` | It deletes the grant, and also requires that 100 remain | Denied, and 100 remain |
| `runbook-refund-still-invoiced` | `tallyhall refund`. It also requires a bill of 700 | 700 |
| `one-hold-blocks-all-invoices` | `--set-aside`. The open workspace must be named | 20 of 20 exported |
| `old-rate-limit-blocks-all-invoices` | `--period month`, and dates in the next year | 2 of 2 exported |
| `restore-bills-overage-after-plan-change` | `--accept-guesses`, since `--limits` has no times | No overage, and the plan stays spent |
| `restore-sends-alert-under-new-id` | `--with-webhook` | One id for each alert |
| `new-ip-behind-name` | `init` | **17.7 s, over its 15 s,** beside five other cases. Then 8.4 s with fewer beside it |
| `slow-dns-stalls-node` | `init` | The longest wait is 0.3 s |
| `slow-leader-never-hands-over` | It slows whichever node leads, and its printout allows for no ended charge | It lost the lead after 0.6 s, before it knew that it was slow. So did two drafts, so its own handover is shown only at 100 ms |
| `partial-tls-records-fill-heap` | It waits for readiness instead of a line in the log | The node goes on |
| `peer-link-reset-after-handshake` | The same | 0 of 5 reset |
| `settings-silent-misreads` | `init --single` | 0 of 3 misread |
| `version-not-raised` | It also reads the journal's list of releases | None says 0.5.0. It compares with 0.6.0 once 0.7.0 has its heading |

## Triggers that can no longer occur

| Scripts | Why | Guard |
|---|---|---|
| `growth-waits-for-absent-seed`, `grown-cluster-refuses-damage`, `old-disk-from-one-node`, `stale-witness-confirms-lone-disk` | A cluster of one or two nodes no longer grows. | `ClusterKindTest.aSingleClusterAdmitsNobody`. For clusters that grew on an earlier release, that class has `aMachineFromBeforeGrowthOnAnEarlierReleaseLeadsNothing` and `aLogThatIsCutBeforeTheGrowthIsRebuiltFromPeers` |
| `node-engines-admit-lost-bills` | No client can be made on such a Node.js, so no scope begins. | "an older Node.js is refused by name" in `clients/typescript/test/package.test.js` |

## Scripts that needed no change

`late-report-outlasts-expiry`, `java-scope-hides-refused-bill` and `generated-client-does-not-compile` passed as they are on this later build. The first has a [fix](bugs/late-report-outlasts-expiry.md); why the other two had failed their set-up was not traced.
`export-in-spreadsheet` passed once LibreOffice was installed.

## Drafts that showed nothing

- Removing a dead third node leaves it a voter, so the first draft of `both-go-on-alone` had no pair. In the second the directory was no pair, so no vouch was advised. Both exited 0, and the copy now refuses such a run.
- Without `adopt`, the copies of `copies-while-originals-stopped` never decide, so only the originals did.

## No verdict

`repair-forgets-second-loss` has no copy, because six runs of drafts did not get through their set-up. They had one lane, and the last ones gave zeros for the bad reads, as the copy for 0.5.0 did.
The first damage is then logged, but no merge meets the second fault within 15 s, even after 12,300 more keys. Why was not traced. `RecordDamageTest.anImportDoesNotEndALossThatCameAfterItsBeginning` guards the fix.
