# Open leads

Models found these by reading the code, the manual and this journal, mostly at 0.6.0, or saw them once and did not trace them. None has been reproduced on this release or ruled out, and none has a test.
The bugs that are certain are in the [known issues](../README.md#known-issues). When you settle a lead, move it there or delete it.

## Left open by the work on 0.9.0

Models saw these, or found them by reading, while they fixed other bugs. None has a test yet.

### Bills and answers

- The upgrade's history check failed once in CI, in a row that is not known, and passed in every later run. ([story](upgrade-check-failed-once.md))
- A final row's `credit_left` or `credit_expired` can be off beside a hold that outlasts a whole later period, an expiry in an unreadable period, or refunded room before a replacement. ([story](what-paid.md))
- By reading, a salvage that loses a slice loses its `history` totals, and its subjects' overrides from before the logs, and names only its usage.
- In one run of `bench/overload/run`, a cell's usage was 104 above what was heard or in doubt. The judge shares one workspace among its rounds, so late calls of the round before would explain it. That was not traced, and two reruns had no excess.
- In seed 9001 near `39fe37cf3`, a subject's sliding window read 18 after a salvage, where its logged keys had 27 or more. It was not traced.
- A restore drops the numbers of refused growths, so a late copy that reaches the restored cluster grows its hold.
- With `restore --limits`, a new customer with no billed work goes without the default plan, unnamed, if its rows differ from that plan's.
- A key that is used again with other `if_limits` replays its first answer, and gets no `mismatch`.
- By reading, the work that alerts count as taken over is too small if a limit that a PUT replaced comes back after two others had work in its period.
- Python loses its estimates if an exit hook from before its import calls `os.exec*`, or if the program keeps the result of `gc.get_objects()`.
- By reading, a kill between a slow take-back's release and its record can find nothing in the spool, in Python and Java.

### Memory and waiting

- When 40 workspaces each took 1,000 subjects over 32 thresholds at once on 128 MB, another workspace's reserve waited 6 to 8 s, against 0.5 s without alerts. The machine was crowded, and the cause is not known.
- A node that 0.8.0 filled past its budget needs a larger heap to replay its log.
- The first change under a new leader of home can go by that node's heap, although another node has less.
- A recount is not charged to its entry's allowance (seed 1150 of the fuzzer).
- `status` can advise a `vouch` that is then refused, because it would undo a split.
- On one machine, the worst second of `hot-split.json` was longer than 0.8.0's in five pairs of six. ([runs](cold-load.md#results))
- By reading, a poor member of a crew that was split with no `servers` gives up its slices but is not replaced, and a crew in a later lane finds no successor while the other servers' lanes of that number are spare.
- By reading, two folders from before an `adopt` that hear each other may still admit a new node.
- A poll of the replicas waits for a full node's long pace like any call, which may lengthen the tail of reserves there.
- In the drill `failover`, beside another drill, a restarted node once took 34 s to be ready, where 5 s is usual. ([runs](prices-and-drills.md#on-real-processes))
- Placement misses the bounds of two of its tests narrowly in some runs. ([story](bugs/split-into-one-keeps-servers.md))
- No range merges on a node that is kept from running, so the upgrade's check fails on a very crowded machine.
- While many HTTP callers hang up and connect again, health probes and admin calls on new connections time out. ([story](retry-storm.md))
- Among 1,600 or more overfull nodes in the model, `status` is inexact for over 10 s after a zone's cut or return, and is then mostly marked `stale`. ([story](control-plane-under-load.md))
- If home's pool lacks the amount and usage does not prove a later limit full, a split workspace's denial takes a claim, which it did not in 0.8.0.
- Two of 1,500 new seeds stalled near `a55f68fb3`. In 1799700511, a range waited for a member that was gone. In 1799700629, a backup waited for a recount, which waited for a range that a planted bug had stopped.
- Two excuses of the simulation are too wide: any range that is sealed for a stopped one, and the wait of `FolderCopies` for a retirement.

## Possible losses and wrong answers

### Old disks and copied folders

- A `vouch` for an old disk beside a lost node loses charges, and after a reboot nothing shows that the disk is old. ([story](bugs/old-disk-with-no-witness.md))
- Two old copies that are put back go on if the third node has rebooted since. ([story](bugs/former-disk-advice.md))
- After a node has dropped over 65,536 replicas and rebooted, two old disks may revive a range that has ended. ([story](bugs/old-disks-revive-a-forgotten-range.md))
- A trial's folder may pass for a real one if the trial ran on 0.5.0, or if a merged range has forgotten its signatures. ([story](bugs/trial-folder-after-a-merge.md))
- In seed 20762 of `be33916d` with `--lanes 0.4`, two nodes that were not its rivals gave one lane of a trial's folder a range, while its other lanes had rivals. No key of the trial was seen to count.
- A split or merge under 0.6.0 may lose the mark of a `vouch` from during the upgrade.
- A pair that goes back to 0.5.0 and grows there has no guard against its old disks. ([story](single-or-replicated.md))
- After a reboot, `init --existing` may accept an old folder whose seeds name only one peer.

### Bills

- By reading, a `threshold` that an expiry of credit reaches in an outage is not sent if a hold of an earlier period then hands back enough credit. ([story](alerts.md#changes-that-apply-late))
- Three conversions of amounts near 2^53 from 0.6.0 showed odd figures, which nobody traced.
- In seed 105826 of `21438b6c`, the nodes' zone tables differed by seconds. After 60 idle hours, a limit with alerts opened an empty past period that began 1 s after the end of the one before. That one seems to have been dropped by then.
- In seed 73004658, a limit with rollover read 1,635 where the audit expected 1,567. The audit seems to be wrong. ([story](seeds-of-0.6.md#the-hunt-on-the-last-builds))
- A benchmark beside 630 million keys counted answers that it did not expect, and did not say which. ([story](records-at-size.md))
- In three upgrades from 0.6.0 under load, the credit of 15 workspaces was off by up to 473 units. That fits the bugs of 0.6.0, but none was traced.
- Behind Traefik and Envoy, a user who hangs up while the proxy connects to the application stays billed. That is from reading. ([story](checks-of-0.8-edges.md))

### Restores

- After a backup of 0.6.0, an upgrade and a restore, a later refund gave other room than in the old cluster, in 3 of 1,500 random workspaces. Two of those had a take-back.
- In seed 970002616 of `848f1a6ca`, a sliding window lacked logged work after a salvage. The command named the limit, and the amount was not traced. ([story](seeds-of-0.8.md#failures-that-stay))
- A restored reserve may replay with the time of its first late report. ([story](promise-check-of-0.6.md))
- The old cluster may still decide for a Java client that connected to the new one before its restore ended. ([story](lives.md))
- A token whose revocation was not logged works again. ([story](bugs/restore-revives-revoked-tokens.md))
- Beside lost keys, a refund from the hour after the backup is named and dropped.
- Damage in a backup can stay unseen for a day. ([story](direct-restore.md))

### Clients and the command line

- A killed caller loses more than a second of work if the cluster was out of reach, or its event loop was blocked. Python beside 32 computing threads has not been tried.
- While nodes were paused, some holds of 1 s lapsed in the HTTP clients, and one of 2 s in Python's `AsyncClient`. That was before overdue extensions went to a second node.
- Java work that outlasts `close` knows only the client's seeds.

## Stalls

- On crowded cores, the drills `roll` and `split` fail their checks of even load, and 0.7.0 left under a third as many calls undecided in `split`. Both pass on an idle machine. ([story](release-checks-of-0.8.md#drills))
A seed repeats its run only on the build that found it. The first four ran with `--lanes 0.4`.

- In seed 21607 of be33916d, the nodes' times were ten days apart after many leaps, and one node was lost. Such a step must last for 600 s, which is longer than the simulation waits. Whether it would then have ended was not tried.
- In seed 21617 of be33916d, two of three running nodes had the same wrong time, so no repair was allowed. `status` advised setting their clocks, which the simulated operator does not do.
- In seed 970001831 of 848f1a6ca, most clocks leapt by two days and were set back. The nodes refused, as they should, but `status` still said only to check the clocks.
- In seed 1799623146 of f4b920cc7, one node's clocks leapt two days ahead just as a second, which had been two days behind, was put right while it was down. By the logs, the second went on correcting its clock, so two of three showed the leap and the cluster followed. The true time was then refused, also after a restart of all nodes. That needs two equal errors at once.
- In seed 8981 of 6a9e7859, a node came back on an old disk at a new address, and heard no node that had stayed in place. It stayed unready, and its log said what to do.
- A model's checker twice saw an empty period with a final row and no `final` alert, where the limit was deleted or replaced near the period's end.
- A reader's first pass of the feed got `too_old` after the clocks leapt by 100 minutes, though no row had expired. By reading, the leap ended the first hour that a new cursor is allowed.
- [Earlier builds](seeds-of-0.6.md#the-hunt-on-the-last-builds) stalled in three more seeds. In 72046911, one of two running nodes would not believe a leap of the clocks, and the other had restarted. In 72049537, a range's voters had an empty disk, an old disk and bit rot, so it seems that nobody could send a snapshot. In 73004307, snapshots queued on a slow link. Seed 72013327 was never replayed.
- Seeds 66167678, 66176730 and 66177621 were never traced, and in 66166864 a node was ready with no leader or no time. ([story](last-seeds.md))
- Two seeds with lanes stalled beside a steady delay. ([story](lanes.md))
- After an outage, a split workspace with credit could not be read for 12 minutes while `status` said `healthy`. A likely cause is fixed, but no run on real nodes has confirmed it. ([story](promise-check-of-0.6.md#the-stall))
- With lanes, `status` once showed 22 ranges with no agreed time, and ready nodes had recovering replicas. ([story](release-checks-of-0.6.md))
- Damaged records beside a dead node stop their whole range. ([story](bugs/damaged-records-beside-dead-node.md))
- `status` may count too few unavailable ranges beyond 64 idle ranges. In the model of 2,550 nodes, its counts were still old, and marked so, 15 s after a zone's return. ([story](control-plane-under-load.md))
- Reads of past usage delayed other workspaces by 2.1 s on a crowded machine. ([story](bugs/past-usage-reads-freeze-node.md))
- With one node of 0.6.0 and a cut between the two new ones, `status` once said `partly_unavailable`. No calls were tried.
- On three saturated cores with lanes, a node once stayed unready for 72 s after a restart, while `status` twice said `healthy`.
- While a range was away, a commit once got `busy` behind its own overrun, and a topped-up soft limit once stopped deciding after an overrun of 1.
- Beside a split workspace with 2,500 limits with rollover, another tenant waited up to 2.5 s on one crowded core.
- A drain was once refused just after a restart and a pause.
- A frozen node left up to 11 calls unanswered. ([story](frozen-nodes.md))
- A later life at another address that only one rebooted peer recalls may still part two nodes. ([story](lives.md))
- Once, a node whose peers were frozen did not say within 120 s that it doubted tokens. It did not recur in 14 rounds.
- On overloaded cores, a checker's load of 2,500 keys a second collapsed into resends, and some calls at lower rates took over two minutes. Release 0.7.0 was not run beside it. ([story](checks-of-0.8-ledger.md))
- A bug can still end a node if it keeps a range's state from being encoded, and `backup` fails if the head of a stored state is unreadable. No trigger is known. ([story](containment.md))

## Memory

- A node with four lanes that restarted with too little index memory took 11% more than that bound in one run, and kept it in another. ([story](bugs/lanes-pass-the-index-memory.md))
- An ended hold with a subject keeps its memory until its time to live is over, if one message is lost. ([story](bugs/released-holds-of-subjects-block-reserves.md))
- A read of history has no bound in bytes.

## Gaps in the tests

- The Envoy settings have never run in Envoy, the image has never been built, and no pod has run.
- The runs on 200 servers were made once each, before 0.6.0, and a day of their keys is extrapolated.
- Nothing shows that a full disk gives up its expired keys on 0.6.0 or later. ([story](release-checks-of-0.6.md))
- `BenchTest` failed twice on overloaded cores, and neither failure was traced.
- About one seed in 1,000 fails, mostly for something that the manual allows and the simulation does not. Only 4,000 new seeds ran on the build of 0.8.0. ([story](seeds-of-0.8.md#failures-that-stay))
- Seven simulated splits in ten are taken back within 4 s. ([story](changed-tests.md#the-audits-made-strict-again))
- After a `vouch` for a range, simulated callers resend its `too_old` keys with a later date. So only `OldFolderTest` checks where the span of refused keys ends.
- `RestoredCustomersTest` skips the `limit` of closed, empty rows, and the periods between a denied first call and the first work. ([story](restore-replay.md#measured))
- A restore's use of `PartyRefunds` has no test of its own.
- No test upgrades a running cluster from 0.5.0.
- The escrow model knows no reports, and no model has a crash with five voters or during a swap.
