# Changed tests, model-checked

A model that wrote none of the code read every line that was removed from a test or checker since 0.4.0 (2c79a2a2).
Its question was whether each test is as strict as before. A test that only gained cases is not listed.
What this page calls restored, removed or added is that model's own work. [Another model checked it](#the-second-check).

## Changed for 0.5.0

| Test | Change | Verdict |
|---|---|---|
| `SecurityTest` | Its wait for a new token ended at any answer below 500, so also at 401 | **Looser; restored** |
| `BillingCommandsTest` | An unended window is refused earlier, with other words | The check of the advice on a lifetime limit **was lost; restored**. `EndedPeriodsTest` has the period that has not begun |
| `FolderCopiesTest`, old cases | A move from silent addresses needs a vouch | As strict. The wait is the fix, and is itself checked |
| `FolderCopiesTest.aClusterThatWasLeftBehindStaysOutForGood` | New, and sets a latency of 50 ms | **Its timing avoided a fault:** at the usual latency, left-behind originals of six nodes led ranges again after a restart. The product has been mended since, and the test has the usual latency |
| `SharedLogTest` | 100,000 bytes became 670 frames of 192; another byte rots | As strict: that was 671 frames of 149, and the byte is again in the third frame |
| `LyingDiskTest` | Rots every sector, not every 997th byte | As strict. The old form fails, but only since it misses every frame that is replayed: the replica had all its 501 entries |
| `AgreedTimeTest` | A cut-off node has no time; a step is followed once it has lasted | Stricter about answers. [The cost](../CHANGELOG.md) is refusals |
| `MajorityClockTest` | Rewritten for votes | Stricter: it also demands no time on the other sleeper's word |
| `conformance/cluster.py` | Its set-up resends after 503 too, for 60 s | Looser, but the old form was wrong: a refusal is allowed, and the test before may have stalled that range for 20 s. It judges nothing |
| `drivers/driver.py` | Exits from the loop's signal handler | Follows the manual. `test_an_exit_from_inside_a_task_bills_every_stream` has the old way's exit |
| `test_streams.py`, `test_processes.py`, `test_scopes.py`, `test_gateway.py`, `test_reconciliation.py` | New internals, and keys with a prefix | As strict |
| `KilledReleaseTest` | Reads tokens by another method | As strict: the same parser |
| `LoneNode` | The old address refuses connections | As strict about data. A silent address now needs a vouch |
| `UpgradeTest`, `record/upgrade.py`, `ProtocolVersionTest`, `FramesTest` | Format 5; a hello names its cluster | As strict |
| `testing/upgrade/run` | Rolls from 0.4.0, not 0.3.0, and opens every release's data | As strict about what the changelog promises |
| `FullUntilExpiry` | Under three nodes, 600 s more before keys must go | Slower by design: unwitnessed time must last before it drops keys. It still demands the space back |
| `Machine` | A planted failed read may stop a node | No excuse for any older fault |
| `LastingFault` | Half of the suspensions among five replicas and a spare meet a repair, and demand no progress | The other half is unchanged |
| `Suspension`, `Scenario`, `Nemesis`, `FolderCopies`, `MemoryFile`, `MemoryDisk` | More faults | Stricter |
| `console.test.js` | Only additions | As strict |
| `RestoreChangesTest`, random histories | Restores with a clock error of 0, and accepts guesses | **Looser:** with the usual 500 ms, 27 of 60 get other bills than the old cluster's, where 0.4.0 got all right. Each history is now restored that way too, and every wrong row must be named. All are, so a plain restore refuses them |
| Other cases of `RestoreChangesTest`, `RestoreWorkTest`, the history check's restores | Accept guesses | The same bills are demanded |
| `RestoredUsage`, `RestoredKey`, `CallersLog` | Four excuses gone; the log has the disputed periods | Stricter. A log that lacks those periods is no longer simulated |
| `ImageMergerTest` | 60 are usage at once, not overage to be repaid | As strict |
| `OutageReportTest` | Figures with no directory are `partial` | As strict: the counts are still exact. [The rule has changed since](#the-second-check) |
| `VouchingTest` | Going alone needs the directory | Stricter about the refusal. It no longer checks that only the named range is served |
| `ResenderTest` | The caller leaves after the first send | As strict: no resend |
| `BodyRoomTest` | The room follows the heap | As strict, for the new rule |
| `SimulatedCaller` | Waits longer over slow links, as a forwarder does | Judges the same answers, and lasting faults now demand every kind of call |
| `restart.pml` | More variants | The old ones keep their bounds |
| `outage.test.js`, `lost-directory.test.js` | Expect "at least" where a range has no replica left | As strict: the same exact counts |
| `SettingsTrustTest` | A wait for the directory's nodes is gone from one set-up | Its assertions are unchanged |
| `PeerNetworkTest`, `TestCluster`, `SimulatedNetwork` | A reset is no refusal | Stricter |
| `RouterTest`, `RoutingFixture`, `BackupTest`, `TokensTest` and other fixtures | New names, arguments and formats | As strict |
| Eleven planted bugs | Follow the code | The same faults, by reading |

## Loosened before 0.4.0

| Commit | Test | Verdict |
|---|---|---|
| 595f1edd | `RefusedDemandTest`, deleted | Back with its workload and bound. [The product is fixed](bugs/refused-workspace-never-splits.md) |
| 595f1edd | `RouteAnnouncementTest` | The bound was of speed. A hot range is shed in 250 ms if its leader is overloaded, and otherwise 1.5 s after the split, where it was 20 ms. Callers must still hear of all 32 slices and their leaders |
| d07dd335 | Planted `handover-is-a-vote` | The simulation catches it again, in 10 of 100 seeds with its fault. Only one handover in 32 is by election, so a range is now passed on until that one. A first version passed one to its own leader, and failed 4 of 1,500 seeds |
| 2ec9bbd0 | Planted `last-greeting-wins` | Caught again, in 5 of 40. A copy now sometimes starts where it reaches every node but its original |
| 7675f9ac, 93e8272b | `IdleRangesTest` | It measures only traffic. The first thousand ranges are a baseline again, with the old bound of a quarter. The 10 s for load to set in stay |
| b1baf15e | `ConcurrencyLimiterTest`, `SendWindowTest` | The bounds are of speed. A patient caller's queue is 500 ms, not 250, and windows get 150 intervals to grow back, not 20. Values are still compared exactly, a call that runs out is still `busy`, and `OverloadTest` demands that every call is decided |
| 69fc5128, c52d2478 | `StreamedBatchTest`, `test_proxies.py` | As strict, and stricter. The old forms stopped looking as the stall began |
| fd3cfe0c, bd6286e2 | `ElectionTest`, `BorrowedBugsTest`, `SpreadTest` | Stricter |
| df54ea92, 17861469, 37714697, 9b38dc93, db821c31 | `StepQueueTest` and six more | New signatures and added checks |
| 76824d8d, d8fe9996 | `PacedFlushTest`, `DecisionThreadTest`, `DirectLogTest`, `BinaryConnectionTest` | Two cases went with their code. The rest are as strict |

## Testers' scripts that no longer fitted

Each was copied and changed to follow the manual, and run on real nodes.

| Script | Change | 0.4.0 | Now |
|---|---|---|---|
| `all-logs-damaged-goes-on` | No wait for a frame that ends amid a sector | 21 of 300 keys decided again | Waits for a salvage, also with the files deleted. With only the next write's sector spoilt, it serves all 300 |
| `repair-forgets-second-loss` | The bad reads give zeros, since one failed read is now tried again | 4,096 keys charged twice in one run of two; a third failed its set-up | 0 in two runs |
| `displaced-original-of-two` | The copy need not get ready; all that either side acknowledged must be kept | 7 charges gone | The copy waits, and all 7 are kept |
| `old-rate-limit-blocks-all-invoices` | `--period month,year`, and `--set-aside` | Not run | Both rows, with the right amounts |
| `one-hold-blocks-all-invoices` | `--set-aside`, then `--only` | Not run | 20 of 20, then the last |
| `growth-waits-for-absent-seed` | **Another right answer:** the node names the absent seed, and serves once that runs | Not run | It does, with all its keys |

Three scripts that others adapted were read and run again, and passed: `held-up-change-undoes-later`, `forked-folder-put-back` and `left-behind-originals-take-over`.
The last adds a vouch for the move to its set-up, and keeps its trigger and its right answer.

**The wait for an absent seed is right.** A lone disk, an empty seed and a silent seed are also what a node sees whose disk is from before it grew
through the silent one. That case was staged: the node decided none of 24 keys again, and any rule that serves in the first case would have served there.
A timeout, a majority of seeds and a refused connection all leave the two alike. Only an operator knows more, and can `vouch`.
So the outage stays, and it was the manual's promise that was wrong.

**[A cut-off majority must honour its tokens](bugs/restarted-node-accepts-revoked-token.md): right, as far as it goes.** It cannot tell a directory that is down from one out of reach.
That does not show that the revocation must be answered `revoked`: the directory could wait for every node, and say which it has not reached. It [now does](bugs/cut-off-part-honours-revoked-token.md).

## The simulation's excuses

Each was switched off, first in 80 to 200 seeds with the faults that it is about, and then with most of the others in 2,000.
With those below removed, 1,000 ordinary seeds and 1,200 with the faults in question passed.

| Excuse | Without it | Now |
|---|---|---|
| A lasting fault waits 4 s for delayed frames | No failure | Removed |
| A slow node's delay stays below the time to be taken for dead | No failure | Removed |
| Clocks are set right before clean restarts | No failure | Removed |
| Clean restarts demand nothing after a crash or an unclean stop | No failure while armed syncs are cancelled | Removed |
| A returning node may stop beside its copy | No failure at first; then seed 66001913, one of 2,000. A node returned just as a peer accepted its copy, and stopped, which is the safe answer | Removed, and put back |
| Only one clock is ever wrong | No failure in 510 seeds with brief jumps of any clocks | Half of the seeds that have no other fault of one clock now have those |
| Armed sync failures are cancelled | No failure, but one seed crashed beside a dead node, which is a stated wait | Kept |
| Clean restarts demand nothing once they find rot | 1 of 100 stalls: a damaged log beside a dead node | Kept; a stated wait |
| A range stranded by rot need not decide | Not reached | Kept: the product still has that wait, and earlier seeds met it |
| Seeds that lose disks give no other node up | 1 of 1,500 waits for a salvage, with two of five disks lost | Kept; a stated limit |
| 20 s before the leap beside a full disk | 3 of 2,000 stall. The one that was traced had a clock just set right | Kept: keys must outlast its probation |
| The operator repeats a drain's undo | 2 of 1,500 stall: the undo got `unknown`, or no answer | Kept: a caller must resend |
| A usage row may be missing before the first PUT or beyond the kept periods | 86 of 100 fail | Kept: the manual says so |
| The operator sets a wrong clock right once an identity is gone | 1 of 80 stalls: four nodes, one lost and one wrong | **It hid [a fault](bugs/four-nodes-one-dead-one-wrong-clock.md).** Removed once that was fixed; 400 such seeds and 900 ordinary ones passed |

Later, 1 of 450 seeds stalled beside a dead node and a voter 2 s away: a read and a check of a split workspace got `busy` for a minute.
No node had been given up, and the promises cover that delay, so the excuse stays out. The stall was [the simulation's own](bugs/far-voter-slow-first-call.md).
It did not return in 554 seeds with splits and a lasting round trip of 1.5 to 3 s. Two of them stalled otherwise. A simulated node may be given up after 1 s of silence, not 30,
so the far node was removed as its delay began, and another died before the replacement had a vote. That is a stated limit, and the check still does not excuse it.

The history check's allowance for `replayed` marks stays, since it cannot see a node's own resends; the simulation excuses none.
Its two missed planted bugs, and the others that only named tests catch, were not tried again.

## Changed with the check of `status`

The model that made these changes also judged them. [The third check](#the-third-check) is another's.

| Test | Change | Why |
|---|---|---|
| `WrongClocks` | Another clock jumps beside the one that may stay wrong, and no longer in its place | Stricter than in 0.4.0, and than the trade below |
| `SimulatedProcess`, slow disks | A job that would begin over 10 s from now is quick | A fault of under 6 s left 88 s of queued jobs after the healing (seed 66005219) |
| `SimulatedProcess`, room | During a lasting delay, reads and changes have room for 256 | [No real node has less](bugs/far-voter-slow-first-call.md). The demands and their limits are the same |
| `Nemesis` | A lasting fault begins 2 s after a full heap at the earliest | A node died 250 ms after its budget was restored. Its peers rightly kept to the last that they had heard |
| `OutageReportTest`, `outage.test.js`, `console.test.js` | "At least" if a range has no majority left, not only if it has no replica | The old forms demanded a claim that can be false. The counts are as exact |
| `DiagnosisTest` | The leader that still leads reports that it leads one range | The same assertions |

These were tried again.

| Excuse or gap | Result |
|---|---|
| A returning node may stop beside its copy | Without it, 0 of 500 seeds failed, in 150 of which copies started beside a stopped node. The race is rare, and stopping is the safe answer, so it stays |
| Seven planted bugs that only named tests catch, with 80 seeds each | `changes-come-before-the-work` was caught once. Still missed: `successor-serves-before-it-applies`, `sleeper-forgets-its-holds`, `census-misses-a-told-verdict`, `final-with-a-pending-claim`, `child-forgets-the-round` and `backup-misses-a-spent-grant`. These are gaps in what the seeds reach; no excuse was changed for them |

One seed of 600 with a lasting delay stalled for another reason, and is not excused. Its slow node was given up for dead after 1.4 s, where a real node waits 30 s, and two more of five died during that repair.

## Six seeds

Seeds 65002149, 900000100, 900000419, 900000486, 900000804 and 900001099 were one fault, and a seed's run changes with every commit.
`TimeWitnessTest.twoSleepersOfFiveAreNoWitnessesOnceARepairHasRemovedTwoOthers` has their scenario. The planted `repair-shrinks-the-witnesses` takes the fix out, and `TimeWitnessTest` then fails.
The simulation does not catch it: 0 of 300 seeds of five replicas and a spare, 58 of them with a suspension during a repair.

## The second check

Another model, which wrote none of these changes, read the first one's own changes and the tests that changed after it, up to b5f53891. It ran none of them.

| Test | Change | Verdict |
|---|---|---|
| `ArchitectureTest` | `BackupService` may call `Zones` | Wider by one call, `edition`, which gives no rule and goes only into a backup's reply. Every other method keeps its one caller. The old form was wrong |
| `OutageReportTest`, the whole outage | `partial` exactly if a range has no voter left | As strict: the test works that out from the cluster, and the counts are still exact |
| `OutageReportTest`, a restart | `partial` as before the restart, where 0.4.0 demanded false | **Slightly looser:** the expected value is the product's own earlier answer. The counts are as strict, and the case above pins the flag without a restart. It now expects `partial` outright |
| `outage.test.js` | "at least" exactly if a range has no replica left | As strict. The range page's heading is matched as a substring, as before, but its second count pins the same flag |
| `lost-directory.test.js` | Always "at least" | As strict: its set-up puts a whole range on the dead nodes, and the counts are exact |
| `SecurityTest` | The wait ends at neither 401 nor 5xx | Stricter than in 0.4.0 |
| `BillingCommandsTest`, `IdleRangesTest` | One more check, one more case | Stricter. The new case has the old baseline and bound, after 10 s for load to set in |
| `RefusedDemandTest` | Back | As strict as before its deletion: 127 is the old sample's size |
| `RestoreChangesTest` | A second restore, with the usual clock error | Stricter than without it, and **still looser than in 0.4.0**: a named row may have any bill, and nothing here bounds how many are named |
| `LastingFault`, `Slowness`, `Nemesis.callOperator` | Excuses removed | Stricter |
| `FolderCopies`, `Machine` | A returning node may stop beside its copy: removed, and put back in c48921a7 when a seed failed | **Looser than in between, and as strict as 0.4.0.** It allows only that stop, of a node that was down, within 3 s of its return. No wrong answer is excused |
| `FolderCopies`, `ForgottenHandover`, `Nemesis` | Two new faults | Stricter. The new faults take only turns that had none. A handover that cannot be staged is skipped, and the planted bug shows if that becomes the rule |
| `WrongClocks` | Any clock may jump, briefly | **A trade:** in half of the seeds whose only clock fault is a jump, no jump lasts for good any more. The other half is unchanged |
| `quick.txt` | Two bugs go back to the simulation, and one is new | As strict. Their named tests remain, but nothing now shows that those catch them |
| `TicketsTest`, `ResenderTest`, `BloomFilterTest`, `HugePagesTest`, `RestoreDifferentialTest` | New cases, and one more seed | Stricter |
| The script `deposed-directory-leader-refuses-token` | Waits up to 25 s for `status` to name the directory's leader | As strict: the same trigger and right answer. It no longer stumbles on a healthy cluster that names no leader for a while |

**[No way back](bugs/no-way-back.md): right, for the protocol as it is.** The survivors cannot tell the two histories apart, and going on is wrong in one.
It does not show that no protocol could do better. The notice that it describes would shrink the window to a round trip, and was left out for its cost.

**[Copies behind a refusing firewall](bugs/copies-beside-rejecting-partition.md): right, but it does not show that no fix is possible.** It shows that a majority cannot both move unaided and be safe there.
Its first option closes the hole, at the price of a `vouch` for such moves. So lost charges are accepted here to spare an operator a step, which is a choice, and against the rule to refuse in doubt. That option has been [taken since](bugs/copies-beside-refusing-firewall.md).

## The third check

Another model, which wrote none of these changes, read every test, checker, fault and case that changed after 14969798, and 943e272b.
It only read them, except where the table says "ran". Changes of signatures and added cases are left out.

| Test | Change | Verdict |
|---|---|---|
| Simulation, `moveMachines` | Vouched for any node that asked | **Looser, and mended.** A single node's move could wait unnoticed. A minority that leaves refusing addresses must again move unaided. Ran: 1,000 seeds of moves pass, and 2 of 200 fail if no move is accepted unaided |
| Simulation, `startCopies` | A lone founder's copy is not its own only seed | **Looser, and mended** for a cluster of one. Once it has peers such a copy does not start, which `SeedsAfterGrowthTest` demands |
| Simulation, room for slow calls | 256, where it was 2, 8 or 32,768 | Looser for 2 and 8, which no real node has (`Room.LEAST`). Stricter for the third. Real reads have their own share too. As strict for the product |
| Simulation, slow disks | A job that begins over 10 s ahead is quick | Milder, and the old form was wrong: a fault lasts 6 s at most. Every job within it is as slow |
| Simulation, `Nemesis` | No lasting fault within 2 s of a full heap | Looser by those 2 s. The old form demanded new holds that the fullest replica's last report forbids, after a change of budget that a real node makes only by restarting |
| `StatusCheck`, an empty replica | Excused once its node was unready for 29 s | **Wider than the product's rule, and narrowed:** only a replica that is itself seen without a leader that long. Ran: 300 seeds pass, 5 of them with the excuse |
| `SpreadTest`, ranges outside the sets | At most 8 over eight seeds, not 3 in each of four, after seed 4 failed | **A trade, and not as strict.** The mean may be a third of what it was, but one run may leave 8. By its author's count 0.4.0 broke the old bound too, in 1 seed of 60 against 3 now, so it cannot be put back without better placement. It judges balance under no fault, and no answer |
| `WrongClocks`, cuts at a firewall, `StatusCheck` | More faults and demands | Stricter |
| `FolderCopiesTest`, `BootstrapTest`, `OutgrownDiskTest`, `LoneNode` | A vouch before a majority's move | They demand less availability, as the fix does, and the same safety. `aWholeClusterMoves` is stricter: nothing may run before the vouch |
| `CleanRestartTest` | The dead node's refusal repeats | As strict for real links. A single refusal followed by silence is now the opposite case, and has its test |
| `TokenChangesTest` | Waits for the leader's copy, not the answer | As strict: the stale node is still asked, with the same assertions |
| `OutageReportTest` in 943e272b | `partial` outright | Stricter |
| `OutageReportTest`, `outage.test.js`, `console.test.js`, `lost-directory.test.js`, `VouchingTest`, `DiagnosisTest` | "At least" without a majority; new wording; a leader's count | As strict. The flag is pinned both ways, and the counts are exact |
| History check, `AcrossPeriodsTest` | No empty row for a period that a deletion spans | The history check is looser for just those rows, and accepts either. The model test demands their absence. Rows with work are demanded as before |
| History check's work log | `commit` for `reserve` | As strict |
| `RestoreChangesTest`, `BackupCompletenessTest` | Split | Compared line by line: no case is lost. The racing test is stricter, and now bounds what may be named |
| `RestoreWorkTest`, a job that outlasted its hold | Guesses, and demands one named period | The same bill. That restore now stops without leave to guess, which is the fix's cost |
| `RestoreDifferentialTest`, `RandomCaller` | Logs `period_start` and `shortfall` | Stricter. A `period_limit` without `period_start`, which no release had, is left to named tests |
| Planted bugs, models | Refreshed; two more rows | As strict |
| Cases `old-disk-with-no-witness`, `seal-outlives-wrong-vouch`, `old-folders-of-moved-cluster` | Set up to show what is left | Fair. Ran the old forms of the first two: the first still loses 24 of 24, and the second no longer does |
| Deleted cases `copies-beside-refusing-firewall`, `old-disk-from-before-all-moved`, `both-of-a-pair-go-on-alone` | Fixed | Ran each once, unchanged: they pass |
| Scripts for the two trial folders, `cut-off-part-honours-revoked-token`, `copies-while-originals-stopped`, `vouch-revives-replaced-original` | Follow the vouch that is now asked for, or heal the cut if a revocation is not done | The same verdicts. Ran each once: they pass |
| Deleted cases `nginx-dotted-workspace-unreadable`, `restore-moves-lapsed-scope`, `many-ranges-slow-return` | Fixed | Not run. Named tests cover the causes, but none times a return on real processes |

| Argument that no fix is possible | Verdict |
|---|---|
| [An old disk with no witness](bugs/old-disk-with-no-witness.md) | Right. The charges are on no disk that is left, so a refusal would only lead to a salvage without them |
| [A seal that outlives a vouch](bugs/seal-outlives-vouch.md) | **Not shown: it is a choice.** Without seals the hole is closed, and a clean restart beside a dead node waits for a `vouch`, as the promises allow |
| [Old folders](bugs/old-folders-of-moved-cluster.md) | Right, as long as a cluster starts unaided after a full stop. Ran the claim about folders that moved one at a time with 3 to 7 and 9 nodes: it holds |
| [Trial folders](bugs/trial-folder-passes-for-old-disk.md) | Right for a cluster that has committed nothing since, if snapshots of different instants are to start. The first second and the 30 restarts are bounds of this design. Ran a trial beside a stopped cluster: nothing is lost |
| [A shortfall that no log has](bugs/restore-changes-shortfall.md) | Right that it cannot be recovered. Refusing those resends is possible, and would break their replay. No bill depends on it |
| [A plain change whose hang-up is held back](bugs/given-up-put-crosses-healed-cut.md) | Right. Only a second word from the caller tells, and a redirect or a required ticket would fail the API's plain PUT |

In [the list of limits](weaker-promises.md), rows 8, 10, 11 and 26 said too much or were out of date, and are corrected. Row 10 was run, and has been [fixed since](bugs/both-identity-files-lost.md).

## The fourth check

Another model, which wrote none of these changes, read every test, checker and case that changed after d706e9de, and four changes from before. It only read them, except where the table says "ran".
What it restored or added has had no further check.

| Test | Change | Verdict |
|---|---|---|
| `RefusedDemandTest` | Three leaders again, on four seeds | Stricter than the original, with its workload. Ran |
| `HttpClusterAccessTest` | The foreign node was made unready, and then became a busy one | As strict. The first change hid a fault, [since fixed](bugs/backup-picks-one-of-two-clusters.md) and tested |
| History check | Stalls up to five workspaces; one more caller gives up at refusals | Stricter. No checker or minimum changed |
| The three cases of c0a4edb5 | New | Fair. Ran those of the two old disks before their fixes: 24 of 24 keys decided again, and none in their controls |
| `CleanRestartTest`, and the planted `skipped-holder-is-not-asked` | Tests of silence became tests of a seal's life; the bug was deleted | **Looser; restored.** Seals of 0.4.0 do not expire, and no test needed the question that spends them. Ran: only the restored test catches the bug. The rest are as strict, but for the seal's 30 s |
| `SlowLinksTest` | The expected failure became two tests that pass | **Looser.** A forwarder gets 13 s, not 7, and takes 12.6, which its protocol explains. But a busy range's first read took 38 s, and 81 s if split, with no test. **An expected failure again** |
| `TimeWitnessTest` | Bounds what may be stamped, not what is committed | As strict together with `LeapingLeaderTest`, which has the promised second. Ran without the cap: only that one fails, in one row of six |
| `RouterTest` | Twice a late answer, not 1.25 times | As strict: the same tolerance, for a new rule |
| `MoveTest` | No longer expected to fail | Stricter |
| `FullNodeTest` | Judges a refused call by its attempts | As strict about the node: no attempt may be in doubt. The call itself may now end `unknown` |
| `HoldRules`, `KeyOutcome` | An extension counts from its call's first attempt | Looser by the call's length, and right: the API's "now" is any time within the call |
| `RestoreDifferentialTest` | More seeds and checks | Stricter. Old seeds keep their histories |
| `test_reconciliation.py` | The first minute may have no row | As strict: the rows must still add up to the log |
| `StatusCheck`, readiness | Also judges one that ended between two looks | Stricter |
| `StatusCheck`, `ClusterTruth` | Two excuses for a split that only stopped nodes have applied | Looser, and the old form was wrong: no running node can count those children. The one in `ClusterTruth` held even if the directory knew the child, and **is removed**. Ran: 200 seeds pass |
| `CallersLog`, `RestoredKey` | The log has `release` lines, as the runbook asks (seed 66019693) | As strict for such a log. One without them is no longer simulated |
| Simulation, P8 | What remained may be denied in the period before the read's (seed 66024878) | Looser, and right: two clocks may differ, and every stamp must still be within a second |
| `Runbook` | The operator sets the clocks if no range has a time (seed 66102574) | **Looser: it excuses [a stall](bugs/four-nodes-one-dead-one-wrong-clock.md).** That became a known issue, and 0.7.0 has fixed it |
| `StatusCheck`, a lost leader | A node that still waits for one may be ready for 11 s, not 5 (seed 66030846) | **Looser, and restored** once [the product was fixed](bugs/ready-under-a-lost-leader.md) |
| `StatusCheck`, a brief return | Also looks just before a process ends (seed 66126374) | The same bounds. It had [joined two short troubles into a long one](bugs/status-check-misses-a-brief-return.md) |
| `WrongClocks` | No second clock jumps in seeds with a power cut everywhere (seed 66031088) | Looser than just before, and as strict as 0.4.0. Two equally wrong clocks were no minority there. Seeds in which two are a minority lose the combination too |
| `restart.pml`, other planted bugs | Follow the code | As strict |
| Case `large-founding-loses-first-disk` | One seed | Fair. Ran the old form once: it passes |
| Case `trial-of-two-passes` | Deleted; its copy stops the node when `status` asks for a choice | Ran both. The old form loses nothing, but fails since the cluster waits, which is the fix's cost. The copy keeps all 24 |
| Deleted cases `far-change-kept-out`, `both-identity-files-lost` | Fixed | Ran: they pass. **Each fix left a part.** [One](bugs/far-change-kept-out.md) is a known issue again, and [the other](bugs/both-identity-files-lost.md) has been fixed since |
| Deleted cases `alone-refused-beside-far-learner`, `no-seal-from-far-holder`, `restore-bills-unanswered-commit-twice`, `seal-outlives-wrong-vouch`, `survivor-waits-for-removed-node` | Fixed | Ran each once, unchanged: they pass |
| Deleted case `old-disk-of-regrown-cluster` | Fixed | Not run since its fix. A cluster that regrew under 0.4.0 got [a second fix](bugs/old-disk-of-regrown-cluster.md) |

| Argument that no fix is possible | Verdict |
|---|---|
| [The first disk with its old settings](bugs/first-disk-with-old-settings.md) | Right while no peer can reach it, if the whole machine is rolled back. **Not shown for a removed node**, which peers could go on calling. Ran that: 24 of 24 keys were decided again, and none without the removal |
| [No way back](bugs/no-way-back.md), under any rule of repair | Right: a rule can shorten the time of doubt, but not remove it |
| [A Node.js worker that is stopped](bugs/node-worker-exit-logs-nothing.md) | Right for code in the worker. Help from the main thread would be a new interface |

One promise is weaker than in 0.4.0: a clean restart beside a dead node goes unaided only within 30 s. That is the cost of [a fix for lost charges](bugs/seal-outlives-vouch.md).
- `test_a_stalled_workspace_does_not_hold_up_its_neighbour` failed once on a crowded machine. It took one missed timeout of 100 ms as proof that the stall had begun; in ten runs on two cores, one burst came before it had. The probe now waits 1 s. The assertions are the same.
- `TrialFolderTest.afterATrialOfTwoItWaitsThoughNoQuorumOutranksIt` expects the third node among the rivals too, since it now [speaks for the partner](bugs/trial-passes-after-replacement.md). `OpenSeedsTest` and the cases `trial-passes-after-replacement` and `trial-folder-passes` are fixed and deleted.
- The four broken variants of `trial.pml` now run with hearsay switched off, since it hid two of them. The unbroken model holds that way too.
- The case `slow-peer-election` has one more row, at its start: the last one, on nodes that have just started. Stricter, since only that one [still fails](bugs/slow-peer-election.md).
- `slow-leader-never-hands-over` moved a busy range's leadership and required it to stay. Balancing may undo a move, as the manual says: it undid 3 of 9 within 6 s, and 2 of 9 in 0.4.0. A copy repeats the move until it has lasted 3 s, and also requires that the node knew it was slow. It passed three runs of three, with handovers after 2.2 to 2.5 s.
- Two tests of `CleanRestartTest` relied on a seal with no date, and [every seal now has one](bugs/seal-outlives-vouch-during-upgrade.md). They set the stopped node's time of day back instead, with the same assertions. In `aRunThatWasVouchedForSpendsALastingSealOnceItsHolderIsBack` the holder now stands for 0.4.0: as a witness it had hidden the planted `skipped-holder-is-not-asked`.
- The TypeScript tests' scripted nodes stand in for Node.js's global `fetch` instead of coming through the `fetch` option, which is [no longer trusted to send once](bugs/resending-fetch-hides-charge.md). Their assertions are the same. Tests of a logged bill, in all three clients, also expect [its time](bugs/bill-made-again-after-lost-keys.md).
- `HttpProtocolTest`'s denial in a split workspace is sent again while its `Retry-After` is 5, the stated answer when [a read takes over 400 ms](bugs/retry-after-from-some-holds.md). Its bounds are the same.
- `ExitInOutageTest` hung for good on a crowded machine: its JVM took 6 s to connect, and the reservation had 3 s. It now connects first, and ends if it gets no hold. Its assertions are the same.
- `FolderCopiesTest` vouches with a ticket, as an HTTP caller does. Its bare vouch had hidden [a fault](bugs/vouch-never-reaches-moved-node.md). The assertions are the same.
- Two tests of `TrialFolderTest` that were expected to fail now require the right outcome, for [a trial of an instant](bugs/trial-of-an-instant-passes.md) and [the only witness of a lost run](bugs/honest-disks-wait-as-rivals.md). The second shares its setup with new tests, which added a pause of 2 s and a `vouch` after the restart.

A model that wrote none of these five changes read each beside the old test:

| Change | Verdict |
|---|---|
| `ExitInOutageTest`, 54b67a34 | As strict. The timeout and assertions are the same, and a run that gets no hold still fails them |
| `HttpProtocolTest`, 53d2faf6 | The same bounds, but it now passes over up to 19 answers of exactly 5, which the manual states for a slow read. So it would miss a 5 that came only now and then without cause. Any other wrong value, or 5 every time, still fails |
| `FolderCopiesTest`, 047acef1 | Stricter: the same assertions, on the path that a caller's vouch takes |
| `DrainedNodeTest`, 23ca94d6 | Stricter: both old rows run as before, beside two new ones |
| `AgreedTimeTest` and `SeedsAfterGrowthTest`, 127f6e60 | As strict. Set-up moved into methods word for word, and three tests are new |
- `AgreedTimeTest`'s expected failure of [two that leap a little](bugs/two-leap-a-little.md) now demands that they have no time. `MajorityClockTest` reports a gap of 0 where it reported no leap. Two helper methods of `LeapingLeaderTest` moved to its base class unchanged.
- `ReportedHealthTest`'s node that runs for 198 ms between two looks no longer catches up in that time, since a restart now takes one more exchange. The test asks whether it counts as down, as its name says, and no longer whether it has any trouble.

## Release 0.6.0

- `RetentionTest.smallStepsOfTheClockDoNotAddUpToForgetting` demanded that keys be forgotten after 23 hours, once steps of the clock had lasted. It now demands that they are kept then, and forgotten an hour later ([why](running-age.md)). `StartInThePastTest` demands the key with one, two and three wrong clocks.
- [Cuts now fall](falling-cuts.md), so tests of the old rule changed:
  - `PlainModel`'s limit is now one formula. `AuditTest.aRaiseKeepsTheLimitAtWhichACutStopped` became three tests, two of which demand that the old behaviour is reported. The history check's `test_a_raise_keeps_the_limit_at_which_a_cut_stopped` and "a raise takes a grant" demand the opposite figure. `AcrossPeriodsTest`'s counter follows the same formula. The range tests now run at format 6 instead of 3; `RaiseTest` keeps its assertions at format 5.
  - The history check no longer has a lower bound of its own for a cut's `limit`, since P5 is that bound now. It accepts either rule for a cut before an upgrade has ended.
  - `RestoreChangesTest.aChargeInTheRoomThatAHoldKeptFromACutIsNoOverage` cannot be set up, and moved to `ImageMergerTest` on an image of format 5. The class's commits now log their shortfall, and one commits above its hold, since its period is otherwise determined without `period_limit`. `aHoldThatExpiredBeforeACutDoesNotStopIt` demands an exact restore where it demanded a refusal.
  - **Looser:** with full logs, `RestoreDifferentialTest` lets the restore name a limit that was cut under open holds. Rows that it does not name must still be exact.
  - `BackupTest` takes format 6 for a future one. The model's `CUT_STOPS_WITHOUT_GATHERING` became three variants.
- [A minority of the clocks now refuses](minority-of-clocks.md), so five tests that had two nodes of five go on changed. `MajorityClockTest` demands that two of five have no time, and checks with two of four that half drop no records. `OutageReportTest` counts every range as unavailable when most nodes are dead. Two tests of `LeapingPairTest` kill the third replica instead of all three other nodes; in one, full disks keep it from being replaced. A new one demands the refusal in a cut. A stricter bound for that one, 100 charges between 20 and 29 s, passed once and then failed: after the handover the slow node is a starved follower, which is a known stall.
- `LeapingPairTest` had ignored the first ten seconds beside a starved leader since 2f0963fd. It demands its five first charges again, beside the later count.
- Since 4e64ec04 every seed had restored with `--accept-guesses` and twice the default clock error. Seeds now run the default restore, accept guesses only after it has refused, and check that it refuses exactly when a period is undetermined. They allow the larger clock error only if the old cluster had wrong clocks.
- Tests of known issues used to assert the wrong behaviour, so they passed when it worsened. They now assert the right one under `@ExpectedToFail`, which fails the build once they pass. Where a range must still make progress, a second, ordinary test sets that floor (`SlowLinksTest`, `StarvedFollowerTest`, `FullNodeTest`).
- [Boot notes replace seals](boot-note.md):
  - `CleanRestartTest`, `DiagnosisTest.aVouchThatOutwaitsASealIsNotAdvisedAgain`, four planted bugs and the model's `SEAL` rows are deleted with the seals. `ResumeTest`, `LogNoteTest`, `ResumedReplicaTest`, `BootNoteTest`, five planted bugs and the `CRASHES` rows take their place. The model no longer has a row of five voters for this rule.
  - Where `RandomGroupRun` and `TrialFolderTest` stopped a node cleanly, they now crash it and keep its note.
  - `RunbookTest` deletes the note of the node that it vouches for, since a mere kill needs no `vouch`. Tests and cases that vouch give `accept_loss`.
  - The simulation puts an old or empty disk in with a reboot 6 times in 10. Otherwise the note would expose every one.
  - Crashes beside a dead node begin 4 s after the last fault, not 0.1 s. In seed 70018893 a node crashed before it had replaced its vanished files, and rightly waited. They also set the clocks first: in seed 70025794 one was still 3.4 hours off, which beside the dead node is a tie.
  - The cases `old-disk-with-no-witness` and `restart-beside-expired-node` passed, and are deleted.
- [Java scopes now report](java-scopes.md). `ReservationTest`, `ScopeLinesTest`, `ExitInOutageTest` and one case of `TallyhallClientTest` demand a final report of the totals where they demanded a commit, or a record of the rest under a derived key.
  `waitingWorkIsLoggedAsItWillBeRecorded` and `workThatIsLoggedAsOwedIsBilledUnderThatKey` were about keys promised ahead, and became `workThatWaitsBehindARecordIsLoggedUnderTheKeyThatWillBillIt`.
- Tests of calls to 0.4.0 went with that code: one each in `CallIdTest`, `ResenderTest` and `LateChangeTest`, and two in `ApiTest`. Two in `TicketsTest` and three in `ClusterPinTest` became one each, which demand a refusal. `RelayTest`'s case of an older node is now of a local one.
- [Some admin changes need a ticket](tickets.md). The HTTP helpers of the command's tests, the known issues and the OpenAPI tour resend after a 428, and `SecurityTest.aCallIsJudgedWhenItRuns` takes a ticket first.
  The known issue `late-change-behind-proxy` is deleted, since a late bare PUT is now the stated behaviour.
- [Histories are compared exactly](histories.md):
  - Where `TrialFolderTest`, `VouchTest` and `TrialSettingsTest` demanded that a trial's folder exits, they demand that it waits as a rival, also after a restart. **Looser:** a folder whose trial ended with an uncommitted first entry may now lose that entry and rejoin, if it then has every real key.
  - `TrialFolderTest`'s three expected failures demand the right behaviour. Its four tests of stamps went with the stamps.
  - Four tests of running beside 0.3.0 or 0.4.0 are deleted, one each in `SleepTest`, `SuccessionTest`, `SnapshotSourceTest` and `VouchTest`, and so is the planted bug `sleep-beside-an-earlier-release`.
  - Tests that had a successor elected by posing as 0.3.0 now use up the terms between elections. Half of Raft's `RandomFaultsTest` did so for every handover, and never slept; that half now has one elected successor, and begins to sign halfway.
  - `LyingDiskTest` decodes only Raft's packets as Raft's. `DiagnosisTest`, `BootstrapTest` and `MixedFilesTest` expect the new wording.
- The console's tests of outages: with two nodes of five left, every range is now unavailable for want of a time, and the count of ranges without a leader is as before. A node that they restart gets no boot note, so that it still waits as the test means it to.
- [A cluster is single or replicated for life](single-or-replicated.md), so nothing grows from one or two nodes:
  - `OutgrownDiskTest` and `SeedsAfterGrowthTest` became `ClusterKindTest`. It grows a cluster by marking its folders as replicated, and then demands that the old disk leads nothing, also while it is cut off, where the old test let it go on. The tests of seeds, of calls to old addresses and of a move between two nodes went with that code.
  - `JoinersClockTest`, two drains of one or two nodes in `StalledRepairTest`, and `DrainedNodeTest`'s rows of two nodes cannot be set up. `ClusterKindTest` demands the refusals, and that a move leaves no only voter. The rows now have six nodes.
  - `BootstrapTest`'s founder of the last release now demands that the founding waits. Four cases of known issues became tests in those two classes.
  - The simulation's `DISK_FROM_BEFORE_GROWTH` became `DISK_FROM_WHEN_ALONE`, and `JOIN` beside a single node demands a refusal. `witnesses.pml` became `kinds.pml`.
  - `LoneNode`, and the release check's lone node, call `init` first.
  - `OutageReportTest.everySurvivorCountsTheWholeOutageThoughTheDirectoryIsLostToo` puts repair off. A repair could end between two of its questions, and the dead node then rightly had no range that named it. Its assertions are the same.
- [Python and TypeScript scopes now report](reporting-scopes.md), so their tests expect a final `report` where they expected a `commit`, and totals where they expected records under derived keys. Beyond that:
  - The tests of which derived key later work takes are gone with those keys, and so are the three of `make_again`. Tests of a bill made twice, of a lost key and of the log's lines replace them. `test_reconciliation.py` demands an expired hold where it demanded a record, and now checks each key's bill.
  - A bill that times out is now logged twice, as resent and as given up. An exit in an outage tries every client side by side, where it tried two.
  - `test_a_loop_that_ends_at_any_moment_leaves_no_hold` was narrowed, and is [back as in 0.5.0](shrinking-scopes.md). The narrower one stays too, as `test_a_loop_that_ends_leaves_its_reserve_to_the_background`.
  - The clients now read what was billed from the answer. So in four Python tests and four TypeScript tests the fake node answers with the amounts that it was sent, where it always said one token. The assertions are the same.
  - The expected failures of a resending `fetch` and of a worker thread now demand the right behaviour. The one of SIGTERM [sends a signal](bugs/python-threads-swallow-sigterm.md). The two tests of dotted workspaces lost their node of 0.4.0.
- `HttpClusterAccessTest`'s fake node now refuses a call that is meant for another cluster, as every node since 0.5.0 does. The assertions are the same.
- `TallyhallClientTest.asyncWorkCommitsWhenItSucceedsAndReleasesWhenItFails` reserves for 60 s instead of 1 s. On a crowded machine its reserve was slow enough to need an extension, which its script does not answer.
- [Reports](reports.md) and [extensions to an instant](bugs/late-try-extends-again.md):
  - `CallIdTest` became `TimeWaitTest`. `LateExtensionTest` reads the time where it gave an id, and its expected failure demands the right expiry. The fixtures of the routing and Java client tests answer that read by themselves.
  - `FramesTest` demands version 3 in a client's hello, and only reads the bytes of an extension with an id, which nothing writes now.
  - In `joins.csv`, a commit that joins one already sent asks again, where it shared `committed` or `expired`.
  - The audit counts an extension from the time that it names, and `CallCheck` demands that this is not before its call. A key with reports is judged by `ReportRules` and `RestoredStream`, whose bounds are wider where an answer was lost.
  - **Looser:** after a restore, the charge of all that remains may be denied if a restored hold with totals beyond its size expired just then.
- `ArchitectureTest` names `LedgerImage.Reader` as the caller of `Version1`, in place of its outer class. The guarantee is the same.
- `ProtocolVersionTest` expects version 3 in answer to a later one. `BackupCompletenessTest` expects the refusal of a node of 0.4.0 or older, where it had one of 0.2.0.
- The known issue `last-seeds.py` is gone. Its one seed replays only on 0.5.0, and `SleepTest` has [its sequence of faults](seeds-of-0.6.md#a-learner-kept-its-node-ready).
- [Only 0.5.0 may run beside this release, and lives are ordered](lives.md):
  - Tests of running nodes of 0.4.0 or earlier are deleted: one each in `DrainedNodeTest`, `IdleRangesTest` and `VouchingTest`, and three in `SeedsAfterGrowthTest`. `ClusterFormatTest` demands their refusal. Other tests of upgrades use format 5, and `SettingsTrustTest`'s watches every node.
  - Where `FolderCopiesTest`, the simulation and the case `old-folders-of-moved-cluster` moved every node by `vouch`, they adopt, and `aWholeClusterMoves` demands that the `vouch` is refused.
    The other tests of a `vouch` for a move, also in `BootstrapTest` and `VouchingTest`, now have a node that stays, and wait until the original is unheard.
  - **Looser:** a copy no longer has to wait 25 s for a silent original. `aMoveThatLosesItsMajorityHalfWayAsksForAVouch` stops the second node after 2 s, not 15, for the same reason.
  - **Looser:** left-behind originals may exit and be started again in `originalsThatWereLeftBehindGainNothingFromSilence`. They must still never be ready.
  - `originalsReturnOnAVouchOnceTheirSuccessorsAreSilent` restarts the third node first. That node has seen the successors' commits, so two of three disks are known to be old, and the range rightly waits for a salvage. It used to go on.
  - In the simulation, an original that was down as its copy started may exit within 3 s of each of its starts, not only of the first (seed 70026425). It now resumes by its boot note, and so has to exit.
  - Nothing tells a refused connection from a closed one any more, so `closedConnectionsHandNoMajorityToCopies`, `aBlackholeRouteIsNoRefusal` and the simulation's proxy are gone. The firewall's remain.
  - `HotLeaderTest`'s brief slowness failed in 2 of 12 seeds before this change, and in its own seed after it. The price was fixed, all 12 pass, and it now runs three.
  - The planted bug `last-greeting-wins` is caught by `LivesTest`, and no longer by seeds.

### Checked by another model

A model that wrote none of this release read its changes to tests, checks, models and planted bugs beside 0.5.0's.
What the table does not name is as strict as before, or follows from a change of the product that is linked above.

| Change | Verdict |
|---|---|
| `TrialFolderTest`, a trial's uncommitted first entry | Looser: it accepted either outcome, and checked nothing in one. All six rows rejoin, so it now demands that, and every key after a restart |
| `LeapingPairTest` | Follows from the rule, and its five first charges are back. Full disks now keep the third replica from being replaced in both tests, and the stamps of a cut's first 7 s are checked |
| Crashes beside a dead node | A new demand, which had been narrowed for every seed. It waits 4 s only where files may have vanished, and otherwise 0.1 s: 300 seeds pass, with 55 such crashes. Setting the clocks first is right, since two that disagree are a tie |
| The simulation's restore | Stricter than in 0.5.0: 31 of 200 seeds met the refusal. About four seeds in five have a fault of clocks, and so still allow twice the clock error, as the manual asks. Those 200 pass with the default too |
| `RestoredStream` | New. Any key with a line could come back with a later time. Now only one can that may have been billed late, and that the backup may lack |
| `RestoreDifferentialTest` | **Still looser**, as the manual is. Of 562 restores with full logs, 125 may name a limit and 18 do. 0.5.0 named none |
| The last charge after a restore | **Still looser**, but only within 2 s of the expiry of a hold whose totals may pass its size |
| The audit and the history check, on cuts | Stricter for what is admitted. Until an upgrade has ended, the history check would **miss** a raise that lowers a stopped cut, which only `RaiseTest` now covers |
| The models | **Narrower:** no row has a crash with five voters or with a swap, where seals had both. `trial.pml` has three voters, where it had two to five |
| The case `old-disk-with-no-witness` | It passed only because a kill keeps the boot note. With a reboot, the advised `vouch` still loses 24 charges of 24. The manual [says so](../testing/simulation/README.md#what-a-vouch-can-lose), but **no case shows it** |
| The Python test of a loop that ends | It had hidden a regression: 0.5.0's test failed in 17 rows of 40. That test is back, with a fix |
| Copies and moves | The two looser tests follow from lives, which use no timer. A returning original is still allowed only 3 s to exit |
| `last-greeting-wins`, `restore-drops-the-totals` | **Narrower:** CI catches these planted bugs by a unit test, and not by seeds |

The list above had left these out:

| Change | Verdict |
|---|---|
| One expected failure each of `AgreedTimeTest` and `MajorityClockTest` was renamed, and its stall is now the right answer | Follows from the rule that a minority of clocks refuses. Neither stall was fixed |
| The expected failures of `ReadinessTest`, `ElectionTest` and `DiagnosisTest` demand the right behaviour | Stricter |
| `VouchTest`'s two tests of witnesses during an upgrade no longer have a node that cannot witness | Right, since 0.5.0 can |
| No known issue is among the quick ones | **Narrower:** CI only compared the cases with the README. It now runs one |
| The plain model and most range tests run only at format 6 | **Narrower** for a cluster that is being upgraded, which still cuts by the old rule. Run once at format 5, the two old models pass all 170 seeds |
| The audit passes a check of 0 beside a full limit, and lets a `limit` fall while it may be what a cut kept | Follows from falling cuts |
- `WrongClocks`: a second clock that is two days off moves some hours further once its node has lost the time, so that it no longer equals the first. A majority that starts on equally wrong clocks [cannot tell that from downtime](seeds-of-0.6.md#two-equally-wrong-clocks-passed-for-downtime). No demand has changed.
- `test_an_exit_in_an_outage_tries_and_logs_every_clients_bill` refuses connections in the client's own transport, since httpx is no longer on that path. Its demands are the same.
- `RestoreLayoutTest.aRestoreThatIsRunAgainMovesNothingThatItHasLoaded` interrupts at the first page of keys, since keys no longer go in a large command. Its demands are the same.
- `HandoverTest.aHandoverCostsACallNoMoreThanOneRedirect` allowed two hops more than the slowest usual call, which took 7. With evenly spaced entries that takes 5, and the handover's slowest still takes 9. The test now demands 5 and 9.
- `BillingCommandsTest` expects the export's new last column, `refunded`, after the same `overage`.
- For [lanes](lanes.md), the simulation's checks and faults go by all of a process's identities, and a quarter of the seeds have lanes. `StatusCheck` calls a ready node timeless only if no lane has the time. With one lane the demands are the same. The disk faults of `bench` and the history check now also pick files in subfolders. CI gives nodes one lane on any machine, except in the history check and the tests of lanes. `InitCommandTest` and `RunbookTest` also delete subfolders when they empty a folder.
- `WarmUpTest`: a restarted node must now put the rehearsal off, and with a small heap skip it. The test that a small heap is never shared with it is now of a new node.
- `EarlyAttemptsTest` went with its class. `HandoverTest` shows that early calls are kept, and the limiters' tests bound their number. `BacklogTest` has the queue's rules, and `ComingLeadTest` the end of the wait.
- `JoinsTest` fills a window with a look-up as well as a charge, since reads now have a turn of their own. Its table and demands are the same.
- A simulated node on a disk from before an `adopt` refuses backup's calls, as `BackupEndpoints` does. No demand changed.
- The simulation's `Customer` at first took a state for binding once a read had shown it. Only an acknowledged change binds every range, so it now goes by those.
- For [subjects](subjects.md), `every-feature.json` has one more group, and the test rigs follow an onward answer. No demand changed.
- The audit lets a read leave out a limit that no longer keeps the period, also where the limit that does keep it has no row because it did not exist then. It does not judge a subject's size in a past period once its limit has been deleted, since that ends overrides.
- **Stricter:** a simulated node may no longer exit as displaced at its own address, after a stand-in or beside a clone. `LivesTest` demands a later life where it demanded one exit. [The node asks again without a restart](seeds-of-0.6.md#a-stand-in-outranked-its-original).

A second model read these last changes, and ran nothing.

| Change | Its verdict |
|---|---|
| `HandoverTest` | As strict, though a handover may now add four hops to a usual call and not two |
| The exit after a stand-in | **Looser**, since it excuses a fix that is not built. The node [now asks again](seeds-of-0.6.md#a-stand-in-outranked-its-original), and the excuse is gone |
| The refusal after an adoption; a read that omits a limit | Justified |
| The check of customers | Looser, as the guide allows. Applied plans and scheduled changes bind no charge until another change is acknowledged |
| `StatusCheck` | The same with one lane. It misses a node whose only lane with the time has no ranges |
| A subject's past size after its limit was deleted | **Too broad.** It should demand the override's size or the default, and does not yet |
| The new `CreditsTest` runs a split workspace for 30 months, not 50 | **Looser.** It no longer reaches the forgetting of periods, where the rig's sum of the budget broke. [Mended since](#credit-and-the-console) |
| `BalancePlanner` was changed after `HotLeaderTest` failed | A partial fix of the product. The test is untouched, and 5 of 40 other seeds fail, as before |
| `BenchTest` and the exports' tests | They count the new event, group and column |

## A restored window

`RestoredUsage` is **looser** in one place. A workspace's sliding limit may now also count, once more, the keys that were in flight during the backup. [That is the price](bugs/restored-subjects-and-windows.md) of never counting too few. Its lower bound is unchanged.

## Credit and the console

- `CreditsTest` runs a split workspace for 50 months again. The range rig now sums each budget whenever it skips time, and keeps the last whole sum of a period that some range may have forgotten.
- A simulated customer whose charge ended `unknown`, and whose resend got `no_limit`, now closes the key with a finish-only resend, and accepts `voided` wherever it accepted `no_limit`. In seed 72026864 at `80a7edf2` it took that `no_limit` as final. The first attempt arrived 0.25 s later, after a new plan, and was rightly charged. With only this change the seed passes on its build.
- The `refund` event of `bench` now tells the audit that each charge may have had an unanswered attempt, since the library resends unseen. With a leader's restart among 30,000 such charges, the audit had reported 684 violations, of which we read the first: a replay that it took for a decision with no cause. It now reports none. This had failed `BenchTest` in two runs of seven.
- `RestoreCreditsTest` expects 310 to be taken back, not 340. It had relied on a later grant paying for 30 of earlier work.
- The recorded bytes of the unreleased answer 50 have one more byte, for a look-up's refund.
- The console's tests expect times in the new form, a limit's name beside a hold's percentage, and "1 range". A reservation's time is compared to the minute, no longer to the millisecond, which is **looser**; its column's title is checked as before.
- The simulation's new check of alerts demanded a `final` for a minute without work that had passed wholly while the cluster was frozen (seeds 45, 104 and 234 at `8aaee92e`). It no longer does, which is **looser**. No range opens such a period, and doing so after a long outage or a restore would send thousands of empty alerts for each workspace. The guide says so.
- The clients' test cluster waits until a killed node has closed its port before it starts that node again. Otherwise the new process could find the folder still locked.

## Merges

| Test | Change | Why |
|---|---|---|
| `LedgerPartsTest.twoHoldersOfOneWorkspaceAreNotJoined` | Now `twoHoldersAwayFromHomeAreNotJoined`, with two slices in place of home and a slice | Home now absorbs a holder, which `MergeTest` checks |
| `FramesTest`, `protocol.txt` | The page of a history has one more byte | It carries the count of merges. That answer is not released yet |
| `ClusterTruth`, `SimulatedCluster.unserved` | A group that some replica's state shows to be absorbed need not have a leader | It no longer exists. `ReplicaWatch` fails a seed in which one takes another step |
| `Nemesis.splitInTwo`, `SimulatedOperator.split` | Seven splits in ten are taken back within 4 s | An operator's split is otherwise kept. Such workspaces spend less of a seed split |

## One admission controller, and the feed's late rows

| Test | Change | Why |
|---|---|---|
| `ConcurrencyLimiterTest` | Now `AdmissionTest`. Calls enter as requests and leave by their place, with the same assertions | The class was replaced |
| `ForwardedCallsTest`, `FixedCapacityNode`, `BinaryConnectionTest` | They build an `Admission`, with rooms of the same size | The same |
| `LineItemsTest.completeThroughWaitsForAnAnsweredChargeWhoseCopyWasLost` | No longer expected to fail. It also covers commits, a short outage and a split, and has `Bill` in its name | The bug is fixed |
| The known issue's case `drills-miss-their-steps` | Removed. The drills themselves are unchanged | All four pass, and `roll` did so three times of three |
| `FramesTest`, `protocol.txt` | The feed's cursor has two more fields | That cursor is not released yet |

## A split that surfaces during a `status`

In seed 72033554 at `c652e866`, only a dead node had applied a split. `status` heard from the others that the parent was stuck, and waited half a second for the dead node. Meanwhile they applied the split, and its five children were stuck instead.
The answer, one unavailable range, was true when it was asked for, but `StatusCheck` demanded five. It now leaves out a range that no running node had when the question was put, and that one has by the answer.

## The simulation's feed reader, and a bound on handshakes

`FeedReader` now fills pages through `FeedPager`, as the HTTP call and the Java client do. A page may cover many ranges, so it asks for the next at once less often. Its checks are unchanged.

`SmallMachinesTest` first allowed 8 handshakes on a node after a relay's stall. That was a guess, made before its nodes looked up routes, and they then needed 12. It allows 24; a relay's callers that leave together cost over 100.

## The changes since 68a66317, model-checked

A model that wrote none of them read their diffs up to `d86cb36a`. It ran none of these tests.

| Change | Verdict |
|---|---|
| `Machine`, `Twins`, `LivesTest` | Stricter. Two excuses for an exit are gone, and the node must take a later life without a supervisor |
| `RestoredUsage`, on windows | **Looser**, as it says. Only the upper bound of a workspace's window moves, by the keys whose attempts span part of the backup |
| `CreditsTest` and the range rig | Stricter than at 30 months. Sums are now kept for each workspace, so two errors cannot cancel. Budget that is made or lost in a period too old to be read is no longer seen |
| The customer's `no_limit` after `unknown` | The old test was wrong, since the API says that such an attempt may still count. `voided` still needs a moment without a plan, so it is as strict |
| The `refund` event of `bench` | **Looser.** Every charge of that event has an unanswered attempt, even with no fault, so a wrong `replayed` on it passes. The old form was wrong under faults |
| `RestoreCreditsTest` | As strict. By the new rule, 400 less 30 and 60 is exactly 310 |
| `FramesTest`, `protocol.txt` | As strict, with more cases |
| The console | As strict, except for the reservation's time. That is **looser than it need be:** a commit in the same minute has the same text, so only the column's title still tests the name's claim |
| The `final` alert of an idle minute | **Too broad.** It excuses the periods after the first that have no usage or denial, whether or not there was an outage. The guide promises `final` "even if they are zero". It should excuse only those within a freeze. It has since been narrowed to those that a freeze touched |
| The clients' test cluster | As strict. It only waits for a process to end |
| `LedgerPartsTest` | As strict about what is still forbidden |
| `ClusterTruth`, `unserved` | As strict. The merged range still needs a leader, and `ReplicaWatch` demands that the last state was the one absorbed |
| Splits that are taken back | No demand changed, but the **workload is thinner:** a seed spends less time with a split workspace, so more seeds are needed to find a bug in allotments |
| `AdmissionTest` and its rigs | As strict. The expected numbers are unchanged |
| `LineItemsTest` | Stricter |
| `StatusCheck` | Slightly looser, and rightly. Only a range that surfaces between question and answer is left out |
| `FeedReader` | Stricter. It now also notes rows that come behind `complete_through`, though `LineItemCheck` excuses those of holds |
| `SmallMachinesTest` | A new test whose bound was **raised after it failed**, to twice what was measured. It still tells that from the 100 of the fault |

These changes were not listed above:

| Change | Verdict |
|---|---|
| `RehearsalTest` expects 11 replies, not 20 | It follows a changed rehearsal, and demands more of its slices |
| `RestoredUsage` and `AcknowledgedWork` exempt soft limits from the bound on what is used and held | As strict for hard limits |
| `UsageRules` no longer skips a subject's past size after a deletion | Stricter |
| `StarvedFollowerTest` | Stricter. Its demand is no longer expected to fail |
| `RolloverTest` runs a late excess on a split soft limit, which it skipped | Stricter. It asserts the right behaviour and is expected to fail |

## `bench`'s model of credit

After a new grant had ceased to pay for earlier work, `BenchTest` failed once: its `Wallet` still dealt all usage out by expiry. It now has the new rule too.
With that, 60 customers ran for 72 s through a restart and a pause with no violation. No second model has checked this change.

## The upgrade from 0.5.0, and Python's SIGTERM

No second model has checked these.

| Change | Why |
|---|---|
| The upgrade waits for format 6 | Stricter. It waited for format 5, which 0.5.0 had already logged |
| Its upgraded nodes merge after 3 s, and 0.5.0's clients run beside the callers | More load and more steps. No demand was removed |
| `test_a_scope_on_another_thread_leaves_sigterm_to_the_main_one` | Its idle case is no longer expected to fail. It runs only on Linux, as the fix does, and now sets the idle time under the constant's real name |

## The looser tests, checked again

A model that wrote none of these checks read each one against the manual.

| Check | Verdict |
|---|---|
| `SmallMachinesTest`, 8 handshakes raised to 24 | **It hid a fault.** Its seed stalls a relay with few callers, and the busiest costs 80 or more. A new test stalls that one and demands the first bound of 8. It is [expected to fail](control-plane-under-load.md#a-stalled-relays-callers-still-dial-one-node) |
| The `refund` event of `bench` | **Tightened.** A replay is excused only if the lane's library resent something while that charge was under way. Without a resend it is as strict as at first |
| The console's time of a reservation | **Tightened.** The commit now comes in another second, and the text must match to the second, which is all that the console shows |
| `Wallet` | Not looser, since it demands one exact answer. But it keeps sums as the product does, so the two could share a mistake. `WalletTest` now holds it to a model that spends at once, over 500 histories. That leaves out changes of plan |
| `AlertCustomer`, on `final` in a freeze | Justified, and unchanged. It excuses an idle minute that a freeze touched, where the guide says "wholly during an outage". That minute begins among the faults, in a phase of a few seconds, so the check cannot tell whether the range was up at any moment of it |
| `RestoredUsage`, on windows | **Still looser**, because the product may count such a key twice. The old bound needs a record of each key's verdict at home. The excuse covers only keys in flight during the backup, and never too little usage |
| The history check's wallet, which was not listed | As strict. It spends at once, by the new rule |
| The planted bug `snapshot-omits-absorbed-records` was deleted, which was not listed | **Narrower.** [No test caught it](merges.md) |

`TrialFolderTest` and `FolderCopiesTest` are now five classes with the same tests.

## Leaderless ranges, removals and hung disks

A second model has checked the change to `Lull`, and found it as strict. The others have had no second check.

| Test | Change | Why |
|---|---|---|
| `Lull` | It silences a leader only once no disk call has over 100 ms left. The limit of 3 s stands | A [hung disk](seeds-of-0.6.md#a-hung-disk-outlasted-its-fault) made the silence a second fault |
| `DiagnosisTest` | Four cases go through `LeaderInquiry.doubted`, and expect the same | `HealthCheck` no longer guesses beside the inquiry |
| Raft's `TestNode` | It calls `learnCommitted` for a removal | That is now the host's duty. `HistoryCheckTest.aRealReplicaLearnsFromItsRemovalThatASplitIsCommitted` tests the real host |
| `AdoptionTest` | It expects another message for an unused folder | The rule changed |
| `SoftLimitTest` | A change to a hard plan beside a silent range must be `busy` and change nothing. It used to be made, and its charges were `busy` | A takeover now [gathers first](exact-credit.md). The limit afterwards is the same, and one unit more is denied |
| `ReplacedSoftLimitTest` | Home changes its leader before the return that must be `busy` | The old leader still knows both budgets exactly, and may go on |
| `ReplacedSoftLimitTest`, `RolloverTest` | Two tests of open faults are folded into their neighbours, which no longer wait or skip a variant | The faults are fixed |
| `RangeMachine.balances` | The sum of all budget leaves out a soft limit's links | They now carry usage, and never budget |

## Fault scripts at the release

These copies have not been checked by a second model. Each keeps its trigger and its right answer, except where the table says otherwise.

| Script | Change |
|---|---|
| `all-logs-damaged-goes-on`, `repair-forgets-second-loss`, `one-hold-blocks-all-invoices`, `old-rate-limit-blocks-all-invoices` | Much as [for 0.5.0](#testers-scripts-that-no-longer-fitted) |
| `records-missing` | It looks in every lane's folder |
| `full-disk-keeps-expired-keys` | The 30 hours pass in two leaps. After one leap no key expired, probably because the last keys reached their file after it, and a file is as young as its newest key |
| `node-engines-admit-lost-bills` | A client that cannot be made at all is right too, if `engines` rules that Node.js out |
| `slow-leader-never-hands-over` | It slows the node that leads by then, since balancing undid its move to a fuller node |
| `version-not-raised` | It reads the earlier release's number from the journal |
| Two scenarios with a restore | No `init` comes before the restore |
| The reviews' Java tests | Their rig sends pulses. The late handover is a succession, whose taker proposes only if it serves. A clean stop became a kill that leaves its boot note |

The planted bug `soft-hold-ends-unheard` now runs all of `ReplacedSoftLimitTest`. The one case that it named did not catch it.

## On the way to 0.7.0

Models that had not made these changes read them, and gave these verdicts.

| Test | Change | Verdict |
|---|---|---|
| `ReportTest`, `PlainModel`, the audit's rules for releases and growth | They no longer accept a guess, or a release beside a bill | As strict, or stricter |
| The upgrade's history check | It starts from 0.6.0, and has no allowance for older rules | Stricter, but a rolling upgrade from 0.5.0 is no longer tested |
| The range tests' `Rig` | It runs format 7 | Format 6 has lost that coverage |
| `ReplacedSoftLimitTest` | It expected a plain grant to be lost | As strict |
| The clients' lists of refusals after doubt | They became one table | As strict |
| `DiskLoss`, `BorrowedBugsTest` | Half of the lost disks are one lane's folder. One borrowed bug runs without marks of loss, to keep its trigger | As strict |
| `HarmlessVouches` | After any `vouch`, simulated callers take a mark's `too_old` for `busy`, and resend with a later time | **Looser.** It hid a mark on the wrong range. It now excuses only the refused key, in a range that was vouched for or merged with one. It still hides the known issue of a harmless `vouch` |
| The simulation's `Restoration` | It accepts that a cluster with early callers refuses a restore | **Looser.** It does not check that a caller was answered |
| `RestoredCustomersTest` | This new test leaves out customers with no logged line, periods before the first logged work, and empty rows | **Looser** than its first version |
| `RestoreSignUpsTest` | A denied first call now expects a refusal, where it expected an exact restore | **Looser.** It asserts a known issue |
| The audit's `KeyOutcome` | A report's conflict could say `released` of a hold that reads `expired`. A numbered report now counts from its first copy, or from a later call of its sender | The first is strict again. The second is looser by at most the call's length, as for extensions |
| The clients' `start_empty` | It starts nodes that wait for a restore | As strict |
| Three gateway scripts | Two give their records an amount. One stalls for 10 s and not 4 | The last one's control no longer does anything |

The later sections say which of those in bold have been made strict since.

## A restore that runs the ledger

| Test | Change | Verdict |
|---|---|---|
| The simulation's `Restoration` | It accepts a refusal only if an early call was not turned away | Stricter |
| `RestoreSignUpsTest` | A denied first call expects an exact restore again | Stricter |
| `RestoredCustomersTest` | It has split workspaces, every customer, empty rows, and alerts both ways | Stricter, but **still skips** the `limit` of closed, empty rows, and periods between a denied first call and the first work. Any hold lets a workspace be named |
| `RestoreDifferentialTest` | A period may be named where a hold preceded a cut that left a grant or a shared size. The log always has `soft` | **Looser** |
| `RestoreGrantsTest`, `RestoreDoubtsTest` | A reused grant key replays in the first, and is named in the second | Other results, and **looser** in the second |
| `RestorePlansTest`, `RestoreLossTest` | A hold across a new anchor, and a salvage, expect exact bills | Stricter |

## With the wallets, the restore's replay and the new rule for time

A model that had made none of these changes read them, and gave these verdicts. It ran only the history checker, on doctored histories.

| Test | Change | Verdict |
|---|---|---|
| The audit's and the history checker's bounds after a cut | Grants now come on top of what the size had paid. | **Looser.** Only the upper bounds moved, so both still accept a cut that destroys a grant. Where 65 is right, the history checker passes 55 to 65. It passed only 55 before. |
| `AcrossPeriodsTest`, `AgainstPlainModelTest` and the counter in `SoftLimitTest` | A run has either grants or cuts below the usage. | They are looser by themselves. `AgainstReferenceTest.aWorkspacesOwnLimitsAgree` makes up for it, since it compares random histories with both exactly. |
| The simulation's `StreamingCustomer` | It tops its credit up, and takes top-ups back. | **Looser** for denials, which it still judges by the first credit alone. It covers more calls. |
| `RestoreDifferentialTest` | A restore may name a limit that was put in a period with a hold, if a grant was left or the history has soft limits. | **Looser.** Only a cut that left no room beside open holds was excused before. |
| `RestoredCustomersTest` | It compares more customers, periods, holds and alerts, and splits workspaces. Only a customer who may have raced may be named. | It is mostly stricter. It is **looser** in that it skips the `limit` of idle closed periods and history without labels, and its charge before each read can bring a missing default plan. |
| The audit's `HoldRules` | A conflict could call a hold `released` that had expired first. | It is strict again, and `AuditTest` requires it to find that answer. |
| The fast clocks in `LeapingPairTest` | Two fast clocks in a cut may stamp ahead until 10 s after it ends. | **Looser.** Two wrong clocks of a range's three were never covered by the promises. But the test also passes if no charge is allowed after the cut. |
| `RestoreGrantsTest` and `RestoreDoubtsTest` | A grant's key is now still remembered where they expected it to be forgotten. | **Looser** in coverage, since neither reaches a forgotten key any more. Their figures are still exact. |
| The audit's `WorkspaceRead`, and the history checker's reads | A read may lack a lifetime limit that was put after its instant. | They correct a wrong expectation. Only the history checker also demands that the missing row may have been empty. |
| The rest of `LeapingPairTest`, `AgreedTimeTest`, `MajorityClockTest`, `OutageReportTest` and the console's outage test | Most of a range must decide where they expected a refusal. | They correct a wrong expectation. |
| `CreditsTest`, `CutTest`, `RolloverTest`, `RefundsTest`, `ReplacedSoftLimitTest`, `WalletTest` and the takeover in `SoftLimitTest` | Their figures follow the wallet's rules. | They correct wrong expectations. A racing take-back may give either of two answers, but its resend must be exact. |
| `EscrowTest`, `CallBackTest`, `PlansTest` and the silent range in `CreditsTest` | A change first waits for the ranges, and gets `busy` if one is silent. | They are as strict about bills. The refusal is a documented cost. |
| The simulation's `SavingCustomer` | What a long hold kept rolls over when it is released. | It corrects a wrong expectation, and accepts each period in which the release may have taken effect. |
| The simulation's `Conservation` | It stops judging a period once a range has dropped it behind all the readable ones. | It corrects a wrong expectation. A period that is dropped sooner is still judged. |
| The shop's chargeback | It expects what a hold has pledged only after that hold's release. | It corrects a wrong expectation. Both amounts are exact, though it now resends until it gets them. |
| The bench's `Wallet` | It stores what each credit has paid, so a cut takes no credit. | It corrects a wrong expectation, and still gives one exact figure. |
| `LargeClusterTest` | It puts deleted limits back before its audit, as the simulation does. | It corrects the set-up, and asserts the same. |
| `WalletConversionTest` | It upgrades whole ranges, split ones too, and allows no difference. | It is stricter for each conversion, but checks 400 where it checked 6,000. |
| `RestoreSignUpsTest`, `RestoreLossTest`, `RestorePlansTest`, `RestoreCreditsTest`, `ImageMergerTest`, `InitCommandTest`, `ManyChangesTest`, `AlertCustomer` and `StatusCheck` | They demand an exact result or more, or have lost an excuse. | They are stricter. `RestoreSignUpsTest` no longer asserts a known issue. |
| The simulation's `Restoration` | A refusal is excused only if some early call was not turned away. | It is stricter, though a call with no answer still counts. |
| `DenialWaitsTest`, `FeedCommandTest`, `BackupCompletenessTest`, `TestNode`, the clients' tests, and the mocks of the console and the gateways | Their rigs follow the new code. | They are as strict. Python sends copies to a second node only in the table of scopes. |
| Eighteen planted bugs | They were ported to the new code. | By reading, they plant the same kinds of fault. `soft-hold-ends-unheard` has become broader, and so may be easier to catch. |

The other changed tests only gained cases or followed a signature. Each of the 54 deleted cases of known issues has a test in its place, which its file in [bugs](bugs/) names.
The simulation draws new random choices, so an old seed may no longer tell the same story.

The next two sections say which of those in bold have been made strict since.

## The audits, made strict again

These replace the verdicts above on the same checks. The model that made them also judged them. They found no fault of the product in 300 seeds, in a history check of 45 s on real nodes, or in one of the features.

| Check | What it demands now | What shows that it sees the fault |
|---|---|---|
| The audit and the history check, after a cut | Grants come on top of the least that the size can have paid. That bounds reads, denials and shortfalls, and in the audit growth. Where 65 is right, only 65 passes. | `CutGrantAuditTest` has six doctored histories, and `test_check.py` has three. |
| The history check's alerts | A period with no work needs its `final` alert too. | `test_alerts.py` has a doctored history. |
| `StreamingCustomer`'s denials | They are judged by every top-up that was acknowledged, less what was taken back. | A doctored run that ignored top-ups failed at seed 29. |
| `StreamingCustomer`'s overage and growth | No credit may be left beside the current bill's overage. Any released hold used to excuse credit beside an earlier bill's, and now only one that may have outlasted that whole bill does. A refused growth needs a reason. | No fault was planted. |
| `AlertCustomer` | An ended period that had credit needed no threshold alerts. It now needs those that it reaches even with all the credit. | No fault was planted. |
| `LineItemCheck` | `complete_through` may pass a hold's row only until a second after an answer has shown the hold's end, and never a late report's. | `HistoryTest` has both sides of that edge. |
| `LeapingPairTest` | Stamps must be right 1 s after the cut ends, not 10 s, and over 100 charges must be allowed. | It counts the charges. |
| `StatusCheck` | A ready node must have the time in a lane that has ranges. | No fault was planted. |
| `AbsorptionTest` | A follower behind a merge must get the absorbed range's older files. | It catches the planted `snapshot-omits-absorbed-records`, which is back. |

In an upgrade, the history check demands a grant only after a cut that came once the new format was in use, since 0.6.0 took grants with its cuts.
The audit already judged `"grown": false`, and `CutGrantAuditTest` now has a doctored history for it.

- `HotLeaderTest` failed in one seed of 40, for [a fault of the product](bugs/stall-raises-the-price.md). All 40 pass now.
- The four tests of `SpreadTest` that take a seed each passed with seeds 1 to 40, and nothing was changed.
- Seven simulated splits in ten are still taken back. We tried to split those again soon afterwards. A seed then had 2.2 merges into a home where it had 6.4, and 201 pending claims where it had 194, so we undid that. The second run also had twice the share of seeds with lanes.
- `InitCommandTest.wipedNodesWaitUntilTheyAreToldToFoundACluster` demands that `init` names the silent seed, and the answer to a routine application could replace that reason. Commit a2f8367e fixed that before 0.6.0, with a case in `InitTest`. We have no log of the failed run, so this is only its likely cause.

## Busy customers in restores

| Test | Change | Judged by its author |
|---|---|---|
| `RestoredCustomersTest` | It compares the unnamed periods of named workspaces. A pending change near a period's end and a PUT like the default plan no longer excuse naming | Stricter |
| `RandomCustomer` | It logs a hold that was a workspace's first call, and a denied first call before a pending plan | **Its logs are fuller**, as the manual asks. Without those lines, seeds 15, 39 and 2132 cannot be restored |
| Its new busy seeds | They let a threshold alert be absent on one side beside holds, and skip an empty row whose change raced the period's end | Older seeds have neither excuse |
| `RestoreGrantsTest`, `RestoreDoubtsTest` | Each reaches a forgotten key again | Stricter |
| `PlansTest` | The default plan gives version 1,000,000 | As strict |

## Gateways' follow-ups

`GateTest` now tells each run the cluster's time, since stored calls wait for that. Three of its tests demanded an empty folder, and now demand that no file of calls is left, since the folder keeps the note of the time.

## From 6a9e7859 to 9a21d764

A model that wrote none of these changes judged them, including those of the last three sections. It went by reading, except where a run is named.

| Test or check | Verdict |
|---|---|
| The reference | Six changes follow the wallet's or the manual's rules, though the rollover cap changed on both sides at once. **Three rules for subjects copy the ledger**, and the manual was changed for two. In a run, the former reference differed in 6 of CI's 300 histories, all on those three. In seed 67, a subject's ended period with 200 of overage could no longer be read after its anchor changed and returned. That [is fixed](bugs/subjects-last-period-unreadable.md). |
| `RiggedCustomer` | **It is looser.** No call after an outage meets a hold's 250 ms of grace any more. The 300 histories also passed with the former timing, as did the smaller mix whose test was deleted. |
| `RandomCustomer` | **Its workload is easier.** It logs first holds and denials as the manual already asked, and so avoids two known issues. Its new busy seed also accepts a lost or invented threshold alert beside holds. |
| `KeyOutcome.extendsFrom` | It is looser, as the new rule of call numbers requires: a resent report may count from its first copy. `LateCopyAuditTest` has since been added for that, with a rule that sees a late copy extend a hold. |
| `Conservation.isForgotten` | It corrects a wrong expectation for wallets, but is looser for all limits. A period with 41 newer ones may now vanish unchecked while an older one stays. |
| `PlansTest` | Two comparisons ignored `decidedAtMs`, so **any stamp passed**, where a millisecond or so had to be allowed. They check it again now. The rest is stricter or as strict. |
| `Rig.ask`, `DecidingTest`, `DueOrderTest` | They follow the rule that no key shares a change's millisecond. The comparison with the reference uses `send`, and still meets that case. |
| `GateTest` | It is as strict about calls. A stray file of another name would have passed, so it now allows only the note of the time. That passed in a run. |
| `BorrowedBugsTest` | It is as strict. In a run that ignored the terms of refused pre-votes, neither its old nor its new form failed. `LostVoterTest` and `RandomFaultsTest` did. |
| The two random restores | They keep every seed, compare no less on those, and gain some. |
| `ConnectionLimitTest`, `HoldRules`, the other audits and the history check | They are stricter. |
| `ReportTest`, `AuditTest`, `WebhookTest` | They correct expectations that were the faults themselves. |
| Seven ported planted bugs | They plant the same faults. |

Each of the eleven deleted cases has a test in its place, though `restore-lowers-replaced-limit` has only a random seed. The four about restores passed again on real processes.

Of the 34 scripts that `testing/fixed-faults` then had, these differ from their originals in more than the set-up or a stricter verdict:

- `replica-never-rebuilt` **has lost its trigger**. Its holds are many small pieces, and the fault was one large piece. `LargeStateTest` still has that.
- `both-go-on-alone` did not demand that either side decides, which hid [a stall](bugs/last-node-has-no-time.md). It now demands a range with two voters, a workspace in such a range, and decisions on one side.
- `copies-while-originals-stopped` and `displaced-original-of-two` accept a copy that never gets ready, and nobody adopts it. They no longer test an original beside a copy that has taken over.
- `third-node-believes-its-wrong-clock` replaces a third node, and no longer grows a cluster from one or two.
- `restore-bills-overage-after-plan-change` accepts guesses, but demands the same bill.
- `nginx-gate-bills-refused-users` stalls for 10 s, not 4 s, and four scripts about disks run with one lane.

## From 9a21d764 to 0.7.0

A model that wrote none of these changes judged all that came after eaeaf9e4, and three from before it: `LostIdentityTest`, the reference's rule for `final`, and `PlansTest`.
It went by reading, except where a run is named. What it made stricter has had no further check.

| Test or check | Change | Verdict |
|---|---|---|
| `LostIdentityTest` | It does not count `follow-ups/` among the folders that were set aside. | It is as strict. Exactly one other folder must be there, with the same bytes. |
| `PlansTest` | A check must have the rig's time, and the first call any time from then until its answer. | It was stricter than ignoring the stamps, but let the call wait for 2 s. The call must now have the time of its answer, at most one tick of 10 ms later. That passed in a run. |
| `GateTest`, after an hour | It demands that all calls are billed, where it demanded that they be given up. | The old expectation was [the fault](bugs/long-outage-drops-gateway-records.md). The count is as exact. |
| `GateTest`, on a short disk | The files may take a quarter of what is free, where they had to leave 128 MiB. A stop has 100 KiB free, and not 100 MiB. | **The product's bound is wider**, since the old one [lost records](bugs/short-disk-stores-no-records.md). The test holds it to the manual's new bound with the same margin. The stop is stricter. |
| `SavingCustomer` | A size may roll over again after it has met a full balance. | The old rule copied [a fault](bugs/capped-size-never-rolls-again.md). It still demands one exact limit. |
| `HarmlessVouches` | It excuses only a refused key, and only where a `vouch` can have left its mark. | It is stricter. |
| The audit's `HoldRules` | A hold's expiry may move only for a call that has not been answered before. | It is stricter. The rule skips a hold with an unnumbered call, or with more kinds of call than a hold remembers. |
| `both-go-on-alone` | One side must decide. | It is stricter. |
| `ReferenceStoriesTest` | Five expected failures must now pass. | It is stricter, and their stories are the same. One passes because the reference changed, and not the ledger. |
| `DenialWaitsTest`, `FramesTest`, `protocol.txt` | The outlook and the hello have more fields. | They are as strict. The pinned line that changed was in no release, and the hellos of older versions are still pinned. |
| `ManyGrantsTest`, `FairReadsTest`, `PeerPortsTest`, `MajorityClockTest`, `ShopOnThreeNodes` and the console's tests | Their rigs were split, or got a setting. | They are as strict, with the same steps and defaults. |
| `WalletRacesTest`, `test_plans.py` | They have more seeds and keys. | They are stricter. |
| Four planted bugs | They were ported to the new code. | They plant the same faults. |
| Seven cases of known issues | They moved to `testing/fixed-faults`. | They are unchanged. Two were races, so one passing run of those shows little. |
| Two cases of holds across the upgrade | They were deleted for `UpgradeStoriesTest`. | **That was looser**, since it runs format 6 on today's code, and not on 0.6.0 itself. Both are back unchanged in `testing/fixed-faults`, and each passed in a run. |

The other changed tests only gained cases or followed a signature.

The reference's changes were judged against the manual. None contradicts it, and the comparison is still exact. But a model that had read the ledger made each, so none is an independent check.

| Change | Verdict |
|---|---|
| A period waits for its size only while a period that shares it runs or has holds, or some of it has rolled over. This came in two steps. | It is closer to the manual, where a period is final after its last hold unless newer holds have its credit. Nothing else can give that size back. |
| A current period does not call its size back from the rollover balance. | It agrees with credits.md, where only a hold of an ended period calls credit back. |
| A size that ends twice rolls over at each end. | **The manual does not decide this**, though it fits the rule that a period rolls over what it leaves. The reference follows the ledger, and the cap still holds. |
| A subject's read also has the last period of each replaced limit. | It is stricter, and still demands every row that it did. api/http.md was changed together with it. |

## The last commits of 0.7.0

`ProtocolVersionTest` now expects the node's name at the end of a hello of version 4. Another model found it as strict, by reading. `restore-repays-subject-with-room-of-open-hold` was split into the story that is fixed and the one that is open, and no other model has checked that.

## Release 0.8.0

A model that had not written a change judged it, by reading. No model read every removed line, and [some changes have no second opinion](#not-judged-for-080).

### Looser, because the product's rule changed

| Tests | Change and verdict |
|---|---|
| `DueOrderTest`, `EitherOrderTest`, `charges-overtake-stream-while-third-range-is-away` | An overrun keeps no room now. They require exact `used` and `overage`, which is as strict as that rule allows. |
| `RestoredCustomersTest` | A restore may name more workspaces, and the floor of unnamed ones fell from half to one a seed. Those are compared as strictly. New seeds hide large holds from the log. A `release` line now stays in the log if its key has reports, as the manual requires. |
| The simulation's `RestoredUsage` | In a period that the restore has named, a key within 1 s of its limit's beginning or end may count or not. That fits the rule that a restore is exact or says so, but it leaves little to check for a limit that lived only seconds. Other periods are as strict. |
| `stored-withdrawals-outwait-retention` | Each call must be refunded or logged, since a forgotten key cannot be refunded. It compares counts, and not keys. |
| `AlertAudit`, `AlertCustomer` | The audit accepts either extreme of a row's refunds, which is all that a row tells. **`AlertCustomer` is weak**: it rules out two denials' alerts at one stage only in seeds with no rise, which are few. `AlertsTest` checks the stages exactly. |
| The simulation's [excuses for clocks and slow voters](seeds-of-0.8.md#where-the-simulation-asked-too-much) | They apply outside the promises, and no check of an answer changed. Two of them set all clocks right, so those seeds test a little less. |
| Tests of protocol versions 2 and 3, and of nodes before 0.7.0 | They went with that support. `ProtocolVersionTest`, `ClusterFormatTest` and `UpgradeTest` require the refusal. Upgrades from older releases are tested with all nodes stopped, and rolling ones from 0.7.0. |

Four known issues became stated limits, since no rule on the nodes can tell them from honest cases. Their scripts had been expected to fail, and now assert the weaker promise.

| Script | Verdict |
|---|---|
| `old-folders-of-moved-cluster` | It is exact. Callers with the epoch get `busy`, and all 24 keys are decided anew for those without. |
| `trial-folder-continues-stopped-cluster` | It is exact, with all 48 keys through each node. It now reboots the machines, so it no longer covers a start without a reboot. |
| `no-way-back` | A key must be kept, or out of reach. It bounds the second kind by the number of keys in ranges that `status` names, and does not match them one by one. Its control, in which a `vouch` had to lose nothing, is gone. |
| `snapshots-around-a-move` | **It is weak.** No key may be gone or decided again, but it passes with every key out of reach if `status` is not healthy. Its control is gone too. |

### Too loose, and tightened

| Tests | Change |
|---|---|
| `VouchingTest`'s learner, `SettingsTrustTest`'s drained node | They no longer ran beside nodes of another release. Both do again, in an upgrade from 0.7.0. |
| `WorkFileTest` | Two forms with a caller's own fields had been changed to suit a wrong refusal, and are back. |
| `ManyGrantsTest` | It ran only in format 7, and now runs in format 8 too. |

### As strict, or stricter

These are `AlertsTest`, `ReplacedLimitTest`, `LineItemsTest`, `ReportTest`'s replacements, `OmittedFieldsTest`, `PlansContractTest`, `PriceList`, `BackgroundResolverTest`, the export's tests and history-check's `alerts.py`.
So are the scripts `stop-closes-ports-before-proxies-notice`, `nginx-gate-bills-refused-users`, `gate-drops-records-for-want-of-room`, `revoked-token-drops-stored-withdrawals` and `late-unnumbered-report-counts-as-new`, and the three that now wait for format 8.

The release test's small runtime gained the module `jdk.net`, which the HTTP client needs. No check changed, but a runtime that a user has cut down needs that module too.

### Not judged for 0.8.0

Only their authors have checked these.

- **Restores.** `SalvagedCustomersTest`, `RestoreRacingChangesTest`, `RestoreDifferentialTest`, `RestoreRoughTimesTest`, `FormatsTest`, `ImageMergerTest`, `RestoreTargetTest`, `BackupCommandsTest`, the tests of credits, plans, grants, subjects, purges, losses and changes, and most of the scripts. Many now accept a named workspace, and some cases were deleted.
- **Clients and the console.** The tests of resumed holds and of abandoned work, Python's SIGTERM test, `support.test.js`, and the hellos of version 5.
- **Gateways.** `GateTest`, `test_envoy.py`, the Traefik test that moved to `test_access_log.py`, and the scripts that replaced those on records after a `vouch` or beside a lost range.
- **Deleted cases.** `largest-limit-gets-no-room-from-refund`, `new-leader-does-not-tell-of-overrun`, and two on the upgrade from 0.6.0: `old-python-client-cannot-turn-option-off` and `period-ended-on-old-release-rolls-no-more`.
- **The simulation's last changes.** `WorkspaceRead`'s rule for a replaced limit, the wait for a node's stopped replicas, and the excuse for a node on a new disk beside a stopped range.
- **Small changes.** `WalletOpenerTest`, one more class that `ArchitectureTest` lets import `earlier`, and the ported planted bugs, some of which were not run again.
- **The tests' HTTP caller.** It now takes a new ticket when a node asks for one. `SecurityTest` had failed on that `busy` under load.
- **The planted bug `last-greeting-wins`.** The test that caught it went with the upgrade from 0.5.0, and a direct test of the address book took its place.
- **The three tightenings above.**

## The work on the tail and the features of 0.8.0

Two models that wrote none of these changes judged them from their diffs. No audit was weakened.

| Test | Verdict |
|---|---|
| `FrozenLeaderTest`, `ADDED` 150 to 110 | **Loosened** workload; restored, and all 12 pass |
| `SlowNodeTest...SlowOnlyWhileItLeads` | As strict: same bounds, counts the effect in place of the label |
| `PlacementTest...OverloadsItsLeader` | Same assertions, but the stimulus is narrower: an overloaded leader that is also kept from running now leaves, by design |
| `RouteAnnouncementTest`, `DiagnosisTest` | Signatures only |
| `RobbedLeadersTest` (new) | Replaces nothing. By its author's account, a bound went from 60 to 80 ms and "all robbed alike" runs with balancing off, so the default setting is untested there. Diff not read |
| `AdmissionTest` to `WindowsTest` | A fair replacement of a removed rule. Narrower in one point: a caller is distrusted only beyond its former window. Lost: the assertion of a successor's window (6,000), and a direct test that a few refusals cut no window |
| `SendWindowTest`, `RoutingFixture` | `attemptForCall` is the former `attempt`; the order by age is stricter. **Looser** in time in two tests (80 to 125 ms, and 50 ms added): `busy` now comes at the timeout, by design. A later change pins that time |
| `OverloadTest` | Stricter (5,000 to 3,000 ms). Its expected-to-fail mark was removed wrongly, and is back for `charge` and HTTP. The old tests still call `Router.attempt`, whose meaning changed, so most no longer cover `charge` |
| `BeatTest` | Followed the new rule; since reverted with the beat |
| `BinaryConnectionTest` | As strict, with one more case |
| `FullFleetTest` | Stricter (21 slices for 2; both shapes) |
| `RouteAnnouncementTest`, two split tests | **Weaker** by design: any node may announce, so nothing shows that a caller connected only to the first leader hears of all 32 |
| `PlacementTest.onlyOverloadedNodesCopyInAHurry` | Same margin, other workload. It no longer covers a hot workspace's copies |
| `MergingTest` | Heavier load to reach the same precondition; assertions the same |
| `FakeRanges`, `SimulatedOperator` | A fake's bug mended; more coverage |
| `RehearsalTest` | As strict (exact count and index) |
| `NodesWithLanes`, `SmallSizes` | The old tests keep their former conditions; half the seeds pack, with a small threshold |
| `JsonFieldsTest`, `DiagnosisTest` | Types only |
| Python `test_streams.py` | As strict for the new rule, which is a weaker promise on purpose: a generator that is kept and never read is no longer stopped (in the changelog). Dropped ones are tested with automatic collection off, and the former xfail passes. Wall-clock waits became conditions. `test_work_that_cannot_be_dropped_starts_no_collection` only reads a flag. |
| Python `test_scopes.py` | Weaker for Python, necessarily. In five `open_droppable` rows the runner starts the early bill itself, and `stopped` no longer expects a refusal, since that behaviour is gone. Expected bills are unchanged. No timing or workload was loosened. |
| `RefundsTest`, `RestoreRefundsTest` | Stricter: equality now covers `returned`. |
| `BillingCommandsTest`, `RemoteCommandsTest` | As strict: the same endings and five empty columns. |
| `ReturnBeforeFormat8Test`, `AlertsBeforeARaiseTest` | Stricter: marks removed, old assertions and the 52 hours kept, cases added. |
| `RiggedCustomer`, `AnswerLaws`, `CustomerView`, `RandomCustomer`, `FuzzedCalls` | Stricter. The same random draws, so seeds keep their histories. The reference only gains figures. It shares its author and definitions with the ledger, so I checked those against a separate model. |
| `AlertCustomer` | Stricter audits, with none removed. Its workload changed: every call now names one of two subjects, under an added limit for each. So this customer no longer makes calls without a subject. |
| `docs/invoices.md`'s recipe | Slightly narrower: the plain postpaid customer is gone from it, and two figures are added for the prepaid one. |
| Two ported planted bugs | The same faults, in the moved code. |
| `invoice-hides-what-credit-paid` | Stricter: exact figures in the export and the alert, on a split workspace, where the old one asked only that two rows differ. |
| `later-refund-returns-no-credit` | As strict, since a documented step is enough. The script itself makes the grant, so it proves `returned` and the recipe, and not an automatic return. It adds a resend. |
| `prepaid-balance-runs-out-unwarned` | Stricter in content: the same amounts, exact alerts, a split and a restore. It waits 30 s for an alert where the old one waited 15 and 10; a split workspace's census can take 8 s, and the wait is not the claim. |
| 6ff739dbd | A timing was loosened, 8 s to 15 s, but only the set-up's time to make three calls before the anchor, in a test that is new in 0.8.0. No assertion changed. Acceptable; it still depends on the clock. |
| c4a8dc85e | Only set-up: it retries `tokens create` under new names. Assertions on the token are unchanged. It retries any failure, not only a doubt, and no longer uses `--json` there. Acceptable. |
| `SlowLinksTest` (31a2c5881) | **Looser** for the default layout: a first read may take 5 round trips, not 4. The old bounds hold only with dealing off, and the forwarder case has no default twin. A small real regression |
| `SlowJudgementTest` | Bound 256 to 683, following the weight's change from 8 to 3: looser by design |
| `OverloadTest.javaClientsWithShortTimeouts...` (new) | Reserves added: harder |

## From feb768a37 to the release of 0.8.0

A model that wrote none of these changes read the diff of every test, fixture, simulation check and planted bug that was changed or deleted. It ran the tests that it tightened, and judged the rest by reading. No audit of an answer was weakened.

### Too loose, and tightened

| Test | What was looser | Now |
|---|---|---|
| `CrewTest.anOperatorsSpreadOutlasts...` | Both rates ran only with four I/O threads, so the shares, the death and the restart were no longer checked with one. | Both run with one again. **One bound stays looser:** at 130,000 a second with one thread, all 12 servers may lead, where at most 10 did. With four threads the bound is 10. |
| `CrewTest.aHotRangeIsCutASliceAtATime...` | The bounds on the whole split, 1 to 1.5 s, were gone. It is stricter in the leader's ranges, 2 for 3. | It must take 5 to 6.5 s. That is slower by design. |
| `FullFleetTest.theRoomThatFollowersKeep...` | It waited 5 s, where it had waited 1. | It waits 4 s, which 21 steps of 180 ms need. |
| `RouteAnnouncementTest.anOverloadedLeadersSplit...` | All 32 ranges had 12 s, where they had 1.5. Two thirds must still be shed in 250 ms. | They have 10.5 s. That is slower by design. |
| `RandomInterleavingsTest` | Every node took polls, so no seed met nodes of 0.7.0, where an earlier answer may never show an open hold. | Each seed runs both ways. With polls, an older answer needs two confirmations from after the try began, which is the new rule. |
| `test_chart.py` | The five cases of the template that refused an upgrade went with it, and nothing checked what replaced it. | A test requires `OnDelete`. |

### Looser, and left so

| Test | What is looser | Why it stays |
|---|---|---|
| `feed-keeps-postgresql-in-step` | A follower has 300 s to catch up, and a period 300 s to turn final, where each had 90. Its sums are stricter: it compares before a gap can heal, and checks every period and the lag. | A trigger now delays and fails every third page, so the old waits are not comparable. Shorter ones were not tried. |
| `OwnTimeoutsTest`, two tests | A queued reserve gets `busy` a second after its timeout, where it got it at once. The resend of a reserve joins its original, and need not be sent at once. | That is the new rule, and both times are pinned. An earlier answer alone still shows no open hold. |
| `OverloadTest`, `FixedCapacityNode` | No bound changed, but the node gained two followers that are never slow, and whose polls cost it nothing. By its author's account, one rule was chosen among seven on the case of slow commits, so that case is no independent check. | A real leader has followers too. We tried charging their polls to the node, as in a crew, which is harder than the old test. **Slow commits with `JAVA_SEND` then took 713 ms, against the bound of 700.** The other two cases with polls passed. |
| `FolderCopies` | In a seed that may copy folders, it first waits up to 45 s for a retirement, even if it then copies none. So in those seeds a move of machines or an outage seldom begins beside a retirement. | The wait is needed only before a copy. Moving it changes seeds, and no time was left for a hunt. |
| `Runbook` | The operator also sets the clocks when `status` says "set their clocks". So no seed stays in that state. | It does so only if no majority of the clocks is right, which is outside the promises. `AgreedTimeTest` has the state. |
| `ThrowingRelease` | A node need not be ready beside a stopped range if its earlier identity is a member of that range. | The manual says so. Such nodes were already excused, unless the disk was emptied during the step. |
| `BackupJob` | Half of the later runs are quick rounds, so half as many are proved and mend damaged files. A single round has no proof. | The restore's audits are the same, and a proof that misses a key fails the seed. |
| `SimulatedCaller` | It always polls, so a resend goes to the leader only after a poll has failed. | `RandomInterleavingsTest` has the other way. |
| `test_a_restart_waits_for_an_earlier_pod_that_has_died` | It ran real nodes and was expected to fail. It now passes against a stand-in for `kubectl`. | The script needs an API server. No test has a pod that is unready before the script starts. |
| `DirectSocketTest` | Its server reads by `QuietReads`, so plain reads that end within a TLS record are no longer tested there. | Its callers keep the plain reads. |
| `RandomCustomer`, `FuzzedCalls` | A third of the customers limit members in place of subjects, and some lists of subjects became lists of members. | The draws are the same, and more is compared. |

### As strict, or stricter

| Tests | Verdict |
|---|---|
| `Backups.machinesWithData` | As strict. A disk from before an adoption has another cluster's data, and is no survivor. |
| `AgreedTimeTest`'s two of five | It asks for `/health/serving` in place of readiness, which the balancers now use. It also requires that a node leads, so it cannot pass on an empty list. |
| `FullNodeTest` | Stricter. The deleted test asserted the stall. Other cases still check that `status` names a full node. |
| `SlowLinksTest` | Stricter. The old bounds hold with the default placement, and the test that allowed a fifth round trip is gone. |
| `PlansTest`, `UnreachablePlansTest` | As strict. `busy` is required at format 7, and at format 8 the later default must deny. |
| `SmallMachinesTest`, `LateChangeTest`, `DueOrderTest`, `OverloadTest.andSoDoThoseOfTheLastRelease` | They are no longer expected to fail, and have the same assertions. The last now marks its callers as 0.7.0's, as the greeting does. |
| `plans-range-gates-sign-ups`, `impatient-callers-stay-undecided` | They moved to the fixed faults with the same checks. The second [still failed once](polls-of-replicas.md#in-the-model), on a machine at a load of 60. |
| `DecisionThreadTest`, `BeatTest` | As strict for the new order and the new cap. Both are exact. |
| `ChargeRowsTest`, `HoldsTest`, `SubjectsModelTest`, `CustomerView`, `FramesTest`, `DoubtsTest` and its table, `NodeReadinessTest`, `WindowsTest`, `TimeWitnessTest`, `StoppedReplicaTest`, `BillingCommandsTest`, `HttpProtocolTest`, `SecurityTest`, `test_openapi.py`, the clients' tests of nodes, the alerts' and the release's checks | They only gained cases. |
| `DiagnosisTest`, `ContainmentTest`, `SimulatedProcess`, `DirectSocketSplitsTest`, `GenerationsTest`, `BackupCompletenessTest`, `SalvageSourcesTest`, `SourceSlotsTest` | Only signatures changed. |
| Python's `test_streams.py` | As strict. Its fixture freezes the objects that exist before each test, so a collection is quicker. No bound changed, and the test's own objects are still collected. |
| `DecisionCoreTest` | It only gained a case. |
| Nine ported planted bugs | Each is the same fault in the moved code, and applies. They were not run for this check. `joined-resend-is-busy` now covers a commit's resend too. |

### Open faults that were given a test

A slice that stays on a slow server, repairs that keep beginning copies, impatient HTTP callers, and a threshold that an outage loses are now [known issues](../README.md#known-issues).
Three other findings got no such test, since they are missed goals that break no promise: the [month's end](months-end.md), a split that stays on three servers of a full fleet, and [records that move for a scarce budget](split-by-steps.md#what-stands-in-the-way).
A `final` alert of an empty period that a plan changes in an outage [has no test either](checks-of-0.8-features.md).

## The last changes of 0.8.0

A model that wrote none of these changes read each diff since 64a7a8c7d, and judged it by reading. No audit of an answer was weakened.

### Looser

| Test | What it no longer catches | Verdict |
|---|---|---|
| `RemoteCommandsTest` | It accepts `already granted` for a first grant, so it would pass a command that said so of most new grants. | It is needed, since the command's own resend causes that after a change of leader. The total is still exact, and some new grant must be called new. Its check had also come to accept any text before the words, and **that is tightened**. |
| Python's scripted tests with a timeout under 1 s | Their clock moves 10 ms with each request and at no other time. So they cannot see a client that pauses past its deadline. | They failed on crowded machines, and they assert statuses and bills, not times. The test of a node that never answers keeps the real clock, as do the scopes' table and the scenarios on a cluster. |
| TypeScript's scripted tests with a timeout under 1 s | The same, and one test now moves that clock past the wait of `close`. | By their author's count, 2 of 9 runs failed under pauses before. No assertion changed. |
| `scopes.csv`, "work after a suspended day" | The work now announces its silence, so no row has running work that is suspended for a day without doing so. | A client may rightly stop such work first, so the old row had two outcomes. It now passes 85,000 s in place of 108,000, which is nearer to the bound of 23 hours. A new row has the bug that the race had hidden. |
| `planted-bugs/quick.txt` | About 20 bugs that CI left to the simulation now name a Java test. So CI no longer notices if the simulation's audits go blind to them. | It saves CI's time, and every bug must still be caught. `tallyhall hunt` still demands them of the simulation with the same options, apart from `single-cluster-admits`. So run it before each release. |
| `quiet-stream-loses-its-hold` | Its dropped generator lies in a cycle, where it was in a variable. So it no longer demands that a referenced one is stopped. | The client no longer does that, by design, and the changelog says so. |

### As strict, or stricter

| Tests | Verdict |
|---|---|
| `SimulateCommandTest` | As strict. For a few commits it expected seeds 8 and 116 to fail. Both were faults of the product and are fixed, and the file is again byte for byte what it was. |
| `VouchAloneTest` | As strict. Only its set-up waits, until the range names a leader. |
| Python's `test_streams.py` | As strict. Its fixture freezes the objects that exist before a test, since collecting them took longer than a hold of 0.3 s. The test's own generators are made afterwards, and are still collected. |
| `OvertakenExpiryTest` | Stricter. Its one case keeps its figures and its audit, and seven were added. |
| `scopes.csv`, "work after an idle day" | As strict. It waits until the first bill's answer has been read, and the node forgets the key before the day passes. The bills are the same. |
| `MonthsEndTest` | Stricter. Its two cases of a credit's expiry moved to `LateThresholdsTest`, which demands the exact thresholds, also in a split workspace. |
| `FinalAlertsTest`, `HttpProtocolTest` | They are no longer expected to fail, and have the same assertions. |
| `FixedCapacityNode` | As strict. It marks a caller as 0.7.0's once for each connection, as a real greeting does. |
| `half-full-node-stays-behind` | As strict. Its set-up had stopped causing a whole copy, and now forces one. It still requires that the copy did not fit at once. |
| `recovery_kit.py`, `connectors_kit.py`, `fleet.py`, `test_manual.py` | Only set-up changed: a wrong clock, a new ticket where the answer asks for one, a heap, and the names of files. |
| `CircularWaitsTest`, `ReadinessTest` | They gained cases. The old ones moved into helpers with the same steps and draws. |
| `RewoundHolderTest` | It is new, and was rewritten with its fix. The two faults that remain are expected to fail. |
| `.ci/checks`, `clients/test`, `testing/models/run`, `planted-bugs/run` | As strict. The same steps run side by side, and a failure of any fails the whole. Error Prone runs on a copy, and never covered the tests. The three parts of the scenarios leave none out. |

## On the way to 0.9.0

Each verdict is that of a model that did not write the change, unless the row says otherwise.

| Tests | Change | Verdict |
|---|---|---|
| `damaged-follow-ups-are-dropped-unnamed`, `withdrawals_kit`, `test_gate.py`, `GateTest` | A withdrawal that no cluster has decided now gets 500, and not 202. | As strict on the bill. |
| `LogFollowerTest` | A gzip file that is cut short bills no line, and is named. | As strict. |
| `LineItemsTest` | It demanded `too_old` only after a file had expired. | **Too loose**, and it let a bug through. A new case in `PurgedKeysTest` closes that. |
| `existing-users-counters-exhaust-the-heap` | It stops adding limits at the first refusal. | A build that admits them still dies. It no longer grows rows, which `SubjectMemoryTest` does. |
| The fuzzer's laws of bounded work | Their bounds rose. | They are new in this release, and the earlier cap on steps stays. |
| `AnswerLaws`, `Job.countsOn`, `PlainWallet` | They follow the new rules for holds and credit. | As strict. The author of the wallet's change also changed the reference. |
| `PurgedKeysTest` | Its refund during a purge now needs a leader of 0.8.0. | The assertions are the same. |
| `AlertFloodsTest` | A burst may drop alerts if it counts them, since no key may wait for a webhook. | The test is new in this release, and its bound on the heap is the same. |
| `ReservationTest`, `ScopeLinesTest`, `ScriptedNode`, `remote.py` | A cancel no longer settles a scope whose work goes on. | As strict. `mock_model.py` no longer checks `include_usage`. |
| `test_openai_api.py` | Its reply that is too long can no longer run unchecked. | Only its author has judged it. It must still reach 429. |
| `BalancesAndPartiesAlertsTest` | Its model tells thresholds from state. | Stricter. |
| `PutOffCallsTest` | It has 800 holds, since 400 no longer spend an allowance. | Only its author has judged it. |
| `ImageMergerTest`, `RestoreGrantsTest` | The first loses a hold only after a real commit. The second adds 100 grants, so that its wallet forgets a key. | As strict. |
| The simulation's `BackupJob` | A run that left a range behind counts as not finished. | As strict. It does not check that the other ranges stay fresh. |
| The simulation's `ThrowingRelease` | Beside a stopped range, a workspace that overlaps both it and a vouch's mark may wait, since its recount needs all its ranges. | **Looser**, because the product's rule changed. It also excuses a workspace whose recount had already ended, which it need not. |
| The simulation's `Machine` | It excused a node's exit after any rot, however long ago. | **Too loose**. The fault must now have struck that process's checkpoint, log or snapshot. |
| `PieceFileTest`, `RewoundHolderTest`, `Conservation`, `full-peers-hand-the-lead-to-a-replica-without-keys` | They follow the new trailer and the recount, and the last waits for merges. | As strict. |

## The last changes of 0.9.0

A model that wrote none of these changes checked each diff of a test since d45ad635d, and five older ones. It judged by reading, and ran only the variants of `FullFleetTest`.

### Still looser

| Test | What it no longer catches |
|---|---|
| "A stream that outlasts its client" in `prices.csv`, the clients' tests of a spool's file with estimates, and the set-up of `spool-keeps-an-estimate-beside-its-usage` | They no longer demand that a close makes estimates safe, since that could bill more than the usage. New tests demand that the process's exit bills them. A process that is killed from outside after its close loses them, which 0.8.0 did not. The final bills are the same. |
| `FullFleetTest.aTakerThatTurnsSlowLosesItsSlice` | It now orders a number of servers, since a plain split in a busy fleet no longer spreads. It passes with 6 of 12 and with 16 of 24. With 10 of 12, the slow server **still led two slices** after 15 s, and no test has that case. |

### Looser for a while, and restored

| Test | What had changed |
|---|---|
| The upgrade's history check | Its load began a second later, although nothing showed the test to be wrong. Its timing is again what it was. |
| The other cases of `FullFleetTest` | None bounded a spread's copies or worst second any more. Both now also run with 16 servers, under the old bounds. |
| `ReservationTest`, `reservations.test.js`, `kill-after-a-release-loses-the-stream` | They followed a new hold for released work, which broke the promise of the record key in a suspended workspace. That change is undone, and the script is a known issue again. |
| `test_openai_api.py` | Its longer reply is right, since the shorter one could run unchecked. But nothing read the refused customer's bill, which must now be 0. |
| `BoundedEntriesTest` | It rightly follows the summing up of spent grants, and two cases are no longer expected to fail. It had lost the check that a `busy` grant adds nothing. |

### As strict, or stricter

| Tests | Verdict |
|---|---|
| `PutOffCallsTest` | As strict. It has twice the holds, and still fails if no allowance is spent where it needs that. |
| `UpgradeTest` | Stricter. It expects format 9, and adds 0.8.0 to the earlier releases. |
| `BackupCommandsTest` | It differs from 0.8.0's only in a comment. |
| The alerts' reference | Stricter. It demands every period's `low_balance`. The two stories that differ are expected to fail, and are a known issue. |
| `ThrowingRelease` | Stricter. It excuses a probe only while its range awaits the recount. |
| `RandomRotationTest` | Stricter. Its seeds also go back to a folder that was left. The case without the log's note is still expected to fail. |
| `traefik-bills-a-charge-whose-answer-is-lost` | Stricter. It loses answers in 12 patterns, and has the same verdict. The other scripts that moved to `fixed-faults` changed in their descriptions at most. |
| `RecordStoreTest` | It follows a deliberate change: filed records stay in memory for 30 s, not 10. It still demands that they leave. |
| Java's `SpoolTest` | Its exiting application counts exact work, since a spool function gets no estimates now. The assertion is the same. |
| The frozen nodes of the clients' and gateways' tests | As strict. A test waits until its nodes have really stopped, and no limit changed. |
| `FixedCapacityNode`, `BusyFleet`, `FakeDemand`, `RiggedRestore` | Their new options leave the earlier cases as they were. |
| The three ported planted bugs | Each plants the same fault. |
| The history check's report, `.ci/checks` | They print more about a failure, and the feed's check has one more script. No rule changed. |

### The manual

Three sentences had become weaker than the promises of 0.8.0, and are mended. They concerned the record key, a `lookup` after a restore that lost keys, and a proxy that dies.
Two differences remain. Estimates are billed at the process's exit and no longer at a close, as above. A purge also waits for a range that is away, which costs time and keeps that range's bills.

## Tests that 0.8.0 had loosened

| Test | What it demands again |
|---|---|
| `snapshots-around-a-move` | It had passed with every key out of reach. A salvage must now bring back each one, after the side that moved is stopped. Its control is back. |
| `no-way-back` | It matches the keys that are out of reach with the ranges that wait, where it had only counted them. Its control, in which a `vouch` loses nothing, is back. |
| `trial-folder-continues-stopped-cluster` | It has the start with no reboot again. The boot notes then show two old disks, so no range may answer, and `status` must advise a salvage. |
| `stored-withdrawals-outwait-retention` | It compares the logged keys with those that were charged, and not only their number. |
| `RemoteCommandsTest` | A first grant must say `granted`, since the command now knows when it has resent. |

Another model compared these five with what each had lost, and ran the four scripts, which passed. All five are strict again.
The control of `stored-withdrawals-outwait-retention` still passed if nothing was refunded, and now demands every refund. Only that control was run.

### The others that 0.8.0 had loosened

| Change | Was it right? |
|---|---|
| The feed's waits of 300 s | **No, and undone.** On a crowded machine the longest of its waits took 12 s, so they are 90 s again. |
| The clients' scripted clocks | **Right, but a test was missing.** A client that paused past its deadline passed all of Python's and TypeScript's tests of resending. Each now has a test that counts requests on that clock, and fails with that fault. |
| `quick.txt` | **Right for CI,** which still plants each bug and must catch it. But only `tallyhall hunt` shows that the simulation's audits see those 20, and no page records that it has done so since. |
| The operator sets the clocks | Right. It does so only where no majority of them is right, which the promises exclude, and `AgreedTimeTest` has that state. |
| A slow voter beside a dead node | Right. It needs gaps that are longer than the wait for the dead. |
| A range that is sealed for a stopped one | **Still too wide,** since only a logged merge needs it. No seed would notice if the call-off broke. `StoppedMergeTest` would. |
| A node on a new disk beside a stopped range | Right by the manual. One of its three seeds was never traced. |
| A key within 1 s of a change, in a named period | Right, since a restore promises nothing exact there. |
| The audit of a replaced limit reads only live rows | Right, and it has a test. |
| `FolderCopies` waits 45 s for a retirement | **Too wide.** It also waits in seeds that then copy nothing. That hides no failure, but such seeds seldom meet a retirement. |
| `AlertCustomer`, `BackupJob`, `SimulatedCaller` | They excuse nothing, but cover less than they did. `AlertsTest` and `RandomInterleavingsTest` have the stages and the resend without a poll. |

The last nine were judged by reading. The two that are too wide are unchanged, since narrowing them needs a new hunt.

## The audit and the reference after the fixes of growth and alerts

A model that wrote none of these changes judged them.

| Change | Verdict |
|---|---|
| `BudgetEffects.refusedGrowth` judges from a numbered call's first attempt | Wider, and needed, since a resend now repeats the refusal. It had no test. `CutGrantAuditTest` now shows that another number, or none, is judged as strictly as before. The audit does not yet demand that a refusal binds a copy, which only `ReportTest` and a script do. |
| `Thresholds` keeps a set | Stricter. It is the promise's own words, without the ledger's bound of 32. |
| `Job`, `Period`, `Span` and `Subject` on growth | Stricter both ways: growth is demanded after a soft limit has turned hard, and forbidden past a limit that began from zero. The rules mirror the ledger's, so both were also checked on real nodes, across the upgrade and a restore. |
| `Watcher`'s sum that is taken over | The same formula as the ledger's, so it is no independent check. By reading, both take too little over if a limit that a PUT replaced comes back after two others have had work in its period. |
| `HistoryAnswerTest`, `BoundedEntriesTest`, `AlertsAgainstReferenceTest` | Stricter. |
