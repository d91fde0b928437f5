# The seeds of 0.8.0

A seed repeats its run only on the build that found it. So each was traced there, and each fix was first tried there, on top of that build alone.

## The seven of `80c6d829`

Seven of 3,000 seeds had failed. Four were faults of the product that are now fixed, each with a test that needs no seed.

| Seeds | What happened | State |
|---|---|---|
| 1799537830, 1799538267 | A read showed that work had left a sliding window. A holder whose time was 20 ms behind then denied a charge for it. The `used` of 0 that looked wrong is how every sliding limit reads | [Fixed](rates.md#sliding-windows) |
| 1799539006 | A node was ready without a range that counted on it | [Fixed](#a-missing-range-was-forgotten) |
| 1799538170 | A node on an old disk was never answered by one peer | [Fixed](#a-lane-was-awaited-for-good) |
| 1799538762 | One host had two replicas of every range and a wrong clock, and the third node was dead | The simulation [asked too much](#where-the-simulation-asked-too-much) |
| 1799539269 | Beside a dead node and one 2.7 s away, a split workspace with credit answered no read for four minutes. Given more time, the seed passes | [Open](bugs/far-node-slows-split-grants.md) |
| 1799539336 | A restore tried about 100 guesses for each of 28 merges, and each walked 1,900 periods | The guesses are gone |

### A missing range was forgotten

A node missed a split, and a peer told it of the child that it lacked. That peer then died. The next round of questions heard only the directory, which had not yet learned of the split, so nothing seemed to be missing.

The first two fixes kept the earlier answer only while the directory was silent too, and the seed failed as before. A range now stays missing until one of its voters answers, or whoever named it does.
The cost is that a node stays unready while all of those are silent, even if the range has merged away meanwhile. Its log names the range.
`ReadinessTest.soDoesOneWhoseWitnessesFallSilent` is the test.

### A lane was awaited for good

A node answers a recovering peer only after every lane of that peer has said what it remembers. It learns the list of those lanes when the two compare histories, which it did once in its run.
The peer then came back on a disk from before its last lane, and that lane's word never came. The lane could not be replaced either, since its node was not ready.

The first guess was the order of lives, which a trace ruled out. A node now asks for the list again while it waits.
Deleting a lane's folder does not show the bug, since a new lane replaces that one. `LanesTest.aNodeThatLosesALaneAsAPeerStartsIsStillAnswered` puts an older folder back within 100 ms of the peer's start.

## Where the simulation asked too much

In each case its own faults had gone beyond the [promise](../testing/simulation/README.md#under-which-faults), or it misread the truth. No check of an answer was changed, and no time limit.

| Seeds | Cause | Change |
|---|---|---|
| 1799538762; 8000191 of `7c3c5372`; 201123 of `eaeaf9e4` | Half of the nodes or hosts had a wrong clock, so a node that started had no time | Only then, the operator sets the clocks if `status` says to. A lasting fault begins with right clocks if most of some range had wrong ones |
| 105379 of `21438b6c` | A host with all three replicas leapt. The code that was to prevent that was never called | A host with most of a range stops sharing its clock before a leap. It still shares a jump of the time of day |
| 8000486 of `7c3c5372` | A node ran every 1.8 s, which was longer than that seed's wait for the dead. Its removal was logged as another node died | Such a range is excused until the dead node returns, but only if the slow node's gaps are that long |
| 102529 of `2a33c035` | Another node's move to the same machine was taken for the simulation's own | The power is cut only once a replica has applied the swap of those two |
| 103833 of `21438b6c` | A pause counted as lasting after the node ran again | Its end begins a new stage, as its start does |

All but 201123 and 102529 were run again with the change, on their builds, and pass.

For 105379 we first gave the cluster as long as the step of its clocks, which is what the manual says. Its callers' resends then used up the run's 20 million events.

## New seeds

| Commit | Seeds | Failed |
|---|---|---|
| `7c3c5372` | At least 487, from 8,000,000 | 2: 8000191 and 8000486, above |
| `f6d42c48` | 200, from 1 | None |
| `8be15dbf` | 450, from 8,040,000 | 3, below |

A seed took about 4 s of a core on a crowded machine, so these are far fewer than a release should have. Two more runs were stopped before they gave a count, and no seed had failed in them.

| Seed | What happened | Fix |
|---|---|---|
| 8040313 | A range had stopped on a planted fault, and all nodes rebooted. Two stopped replicas took no more entries, so they waited for the best log for good, and their nodes were never ready | A replica is left behind only once it has recovered. `StoppedReplicaTest.nodesWhoseStoppedReplicasWereLeftBehindBecomeReadyAfterEachPowerCut` |
| 8040390, and 8040313 once it got that far | A restore made every watch of alerts due. An ended period that waited for a hold then seemed to have just ended, so the periods after it were told as final again, under the same ids | Such a watch stays as it is. `FinalAlertsTest.aRestoreTellsNoneAgainThatFollowedAPeriodWithAnOpenHold` |
| 8040064 | The simulation counted on a backup from before an adoption, whose folder it then emptied | It takes a whole one first |

All three pass on that build with these fixes.

## The hunt on `5fb371a4`

A run from seed 880,000,000 was stopped after something over 520 seeds, and six had failed. One is an open loss, one was a stall of the product, and in four the simulation or its audit was at fault. All but the first pass on that build with the changes.

| Seeds | What happened | Change |
|---|---|---|
| 880000025 | A subject's daily limit was replaced by one by the minute, and its usage was read for an instant three minutes back. The live limit no longer kept that period and was left out, while the replaced one still had its last day and was shown as deleted. The manual says both. The audit excused a limit that was left out only if no row had its name | The audit now looks only at live rows. It still demands one while the live limit may be asked for that period, and refuses a live limit that is called deleted (`ReplacedLimitAuditTest`) |
| 880000065 and 880000424 of `5fb371a4` | A lone node restarted just as the faults ended, and a planted bug stopped a replica as it replayed. The node showed no replicas yet, so the simulation missed that it had no peer to rebuild from, and never gave it the mended release | The simulation waits until that node shows its replicas |
| 880000202 of `5fb371a4` | A backup beside a stopped range demanded that every node be ready. One was on a new disk, and its old one had that range, so it [waits for the mended release](../docs/failures.md) | That step excuses only a node whose earlier identity is a member of a waiting range. It must still be ready once the release is mended |

### A witness that had left was awaited for good

In seed 880000156 a node restarted and asked its peers which ranges count on it. One peer had just come back with old files, and named five ranges that had long merged away. It lost its identity before it was asked again.
Since the [fix above](#a-missing-range-was-forgotten), a range stays missing until whoever named it answers, and that identity never would. The node stayed unready, and only a restart would have ended that.

The node now tells the directory which witnesses are silent, and stops waiting for those that are no members. A silent member is still awaited. We chose this over a timeout, which would have undone the earlier fix.
`ReadinessTest.aNodeDoesNotWaitForAWitnessThatHasLeftTheCluster` fails without the change. It was not run on real processes.

While a node of 0.7.0 answers for the directory, it names no witness as gone, so by reading that wait can last until it is upgraded.

### A salvage over the backup of a stopped slice

A slice of a split workspace answers a caller as soon as its home's verdict arrives, and stores the verdict in its next entry. A backup normally waits for that entry.
In seed 880000521 that very entry met the planted bug, so the backup took the slice with the claim still open, and warned that it lacked the entry. The backup was whole all the same, since its image of home had the verdict.

The bug was then mended, and home forgot the verdict once the slice had stored it. Later the slice lost all its machines, and home did not. The salvage took the slice from the backup and home from a survivor, so the verdict was in neither.
The slice's first open claim was number 21, and the first verdict that home still had was number 23.

The first guess was the rule that drops an open hold from before a split, but that slice had not split since. `StoppedSliceBackupTest` shows the loss without a seed. The same backup restores the key if it is not salvaged over, and so does the salvage if the slice did not stop.
In that test the charge's usage is lost with its key, so the two agree, as for a call that came after the backup.

A salvage now keeps the earlier image of home beside each slice that is not current, and a restore copies its verdicts before those of the later image. That is safe because a holder's name and a claim's number are never used twice.
Putting the verdicts into the slice's image at the backup would also work, but a backup would then have to run the ledger, and would not help a survivor that is just as far behind.

## After credits, crews and packed lanes

| Commit | Seeds | Failed |
|---|---|---|
| `deb2118e3` | 12, from 1, all with lanes | Seed 3 |
| `f456d05c0` | 150, from 900,000,000 | None |
| `f456d05c0` | 150, from 900,001,000, with `--lanes 0.7 --backups 0.9` | None |
| `5b3ed946f` | 200, from 1 | Seed 30 |
| `bf9961ccc` | 200, from 1 | None |

Two more runs were stopped before they gave a count. So only 300 seeds were new, which is far fewer than a release should have, and they ran before the last changes to the backlog, the client and the cut of a hot range.

Both failures were stalls beside a range that had stopped on the planted fault, and neither gave a wrong answer. No audit was changed. Each seed passes on its own build with its fix.

| Seed | What happened | Fix |
|---|---|---|
| 3 | A range was sealed for a merge into the stopped one, and no backup could finish | [The stopped leader calls the merge off, or else speaks for the sealed range in a backup](containment.md#a-neighbour-that-is-sealed-for-it) |
| 30 | A stopped replica had been left behind, and its node was killed. It resumed, so it counted as recovered at once and refused entries. But readiness waits until a resumed replica has caught up | It is left behind only once it has caught up. `StoppedReplicaTest.aNodeWhoseStoppedReplicaWasLeftBehindBecomesReadyAfterAKill` |

Seed 30 is the other half of 8040313, whose fix covered only a replica that recovers. The first test for it passed without the fix: the replica must lack an entry that both of the others have.

A throwaway change of the simulation planted the fault only in a range whose neighbour was sealed for it. With the fix for seed 3, 150 seeds from 910,000,000 passed, and the fault struck in 12.
In all ten that stopped every replica the neighbour stayed sealed, presumably because the fault met the merge itself. So those seeds tried that wait, and only the named test shows the call-off.
The simulation still excuses any range that is sealed for a stopped one, and so would not notice if the call-off broke.

## The hunt on `feb768a37`

Seven of the first 2,000 seeds from 930,000,000 failed. None lost a charge or gave a wrong answer. All but the last pass on that build with their changes.

| Seeds | What happened | Change |
|---|---|---|
| 930000062, 930000821 | A split workspace never got the `first_denial` alert of a period | [A census that missed a denial does not end the watch](#a-denial-fell-between-two-answers) |
| 930000027, 930000289 | A rebooted node never became ready beside a stopped range and a lost node. The wrong clock in the step's name played no part | [That wait no longer holds the node up](#a-stopped-range-kept-a-node-unready) |
| 930001188 | A copy of a folder seemed to have displaced its original. In fact a retirement from the round before had switched the original off 0.35 s before the copy started, and such a copy may move in | The simulation lets a retirement end before it copies folders. The check is unchanged |
| 930001663 | The one survivor of a salvage ran a disk from before an adoption. That is another cluster's node, so the command rightly got no answer from it | The survivor that the simulation spares is one of this cluster |
| 930001205 | Beside a dead node and one 2.8 s away, a split workspace answered no read for about two minutes. Its censuses took 9 to 12 s each, and its wallet needed ten of them to pass its overdue holds and periods. Given more time, the seed passes | None. It is the [open bug](bugs/far-node-slows-split-grants.md) |

### A denial fell between two answers

Home counts the denial of a claim, while the claim's holder counts it as an open hold until it has copied the verdict. A census asks both, but not at one instant.
Home answered before it judged the claim, and the holder after the copy. The sum had neither the denial nor the hold, so the period was told as final and its watch was dropped.
Usage cannot go missing that way, since the holder counts it.

Such a census now closes no period for alerts, and the next one has the denial. Putting home's present denials into the older sum would also have told it, but with the stage of work from before the denial.
`LateDenialAlertTest` fails without the change.

### A stopped range kept a node unready

A rebooted replica has to hear from every member. If one is lost, the leader removes it, which ends the wait. A stopped leader removes nobody, and `status` advises no `vouch` for a range that needs a mended release.
So one range's bug kept a whole node out of service. In 930000027 the replica's disk was damaged as well.

A stopped leader now tells the voters that do not count that it has stopped, and such a wait is left out of readiness. The replica still neither votes nor counts.
Going by the replica's own stop would have needed no message, but it fails on the first node of the upgrade that mends the bug.
The two seeds were replayed with the message held back until their last step, so that they reached the same state.
`StoppedReplicaTest.aNodeThatRebootsBesideALostOneBecomesReadyWhileItsRangeIsStopped` fails without the change.

## The hunts on `f22d6ed1e` and `263f1d94c`

Two of the first 1,000 seeds from 940,000,000 failed on `f22d6ed1e`, and three more before the run was stopped after about 1,600. A run from 950,000,000 on `263f1d94c` was stopped before it gave a count, with one failure.
So no build has passed the 20,000 new seeds that a release should have, and none were run with all of these changes.

| Seed | What happened | Change |
|---|---|---|
| 950000094 of `263f1d94c` | A split workspace allowed 2 units too many as its credit expired | [Home's own keys wait too](#a-key-at-home-spent-the-size-again) |
| 940000460 and 940001321 of `f22d6ed1e` | The leader of a range that had stopped everywhere restarted with damaged records. It hands over to no stopped voter and gets no snapshot, so its node was never ready | That wait is left out of readiness too. The records come with the mended release. `StoppedReplicaTest.aNodeThatLeadsAStoppedRangeWithoutItsRecordsBecomesReady` |
| 940000321 of `f22d6ed1e` | Three nodes of one host kept the same wrong time, and one of the other two was lost. Repairs waited, as the manual says, and `status` said to set the clocks | The simulated operator knew only the other wording of that advice, and now follows both |
| 940001336 of `f22d6ed1e` | Beside a stopped range, the operator emptied a disk from before an adoption. Such a node [waits for the mended release](../docs/failures.md), but the simulation looked for emptied disks only before that step | The step excuses a node whose earlier identity is a member of the waiting range, as the backup's step does |

Each of these passes on its build with its change. Seed 940001638 was not traced. It failed at the same step as the last, and passes only with that one's change.

In 940000321 the leaders with a wrong clock began a copy about once a second, and gave each up. They seem to learn a taker's clock only while it is a learner. That waste is not fixed.

### A key at home spent the size again

A key's `decided_at` says whether expiring credit could pay for it, and the size pays first. A slice whose clock was 34 ms ahead of home's claimed a key from just after an expiry, and home granted it since the size had room.
Home then admitted a key of its own from just before the expiry. By their times that one had the size, so the first was paid by credit that had ended. The excess is at most what such claims took, and 0.7.0 has the same rule.

Home already put off other holders' claims in that state, but its own keys never passed that check. From cluster format 8 they wait until home's clock has passed the expiry. `OvertakenExpiryTest` has the case.
Our first guess was a commit of that morning whose title speaks of charges that go ahead of their wallets. It had not touched this rule.

Home also gives out no budget in that state, since a third range with a slow clock could spend it alone. Our first attempts at a test missed that guard, because the grant leaves the budget gathered until later claims scatter it. The test now scatters it first, and fails without the guard.

### Holds did the same

Home judges a hold's growth or end by its own clock, so that change left them out. `OvertakenExpiryTest` tried each kind with a size of 100, of which 1 was used, and home's clock 320 ms behind the slice's.

| After home has granted a key of 90 from after the expiry | Before | Now |
|---|---|---|
| An earlier hold of 5 grows to 50, at home or at the slice | It grew, so 141 were taken | It does not grow |
| That key is itself a hold, and grows to 150 | It grew on credit that had ended before its `decided_at` | It does not grow |
| That hold commits 150 | The credit paid 51 | Those are its `shortfall` |
| An earlier hold of 5 commits 50 before the expiry | The credit pays 41 | The same |

We had suspected only earlier holds. The second and third rows were found by asking which clock each route reads.
One rule in `WalletCalls` covers the first three, from cluster format 8. In that state a hold gets no more room, unless it ended before the expiry. The call is judged again once home's clock has passed the expiry.

The last row is right. Work beyond a hold has no claim on room until it is billed, so the later key keeps the size, and the credit was live when the hold ended. Putting that end off would also stall the expiry, which waits for it.

## Later ends kept out the ones that they waited for

In seed 116 of `037248134`, a split workspace with credit answered no grant once its home was back from a stop. Every census found the same overdue hold in one slice.

A slice claimed only so many ends of expired holds at once, oldest first. While home was away, the first claims timed out and gave up their room, though their keys stayed undecided. Later ends took that room.
Home then put all of them off. The later ones waited for the earlier ones, which had no room to be claimed again, and such a wait has no deadline.
The seed had room for two claims. A real node has room for 1,000, so it needs more expired holds than that in one slice.

A sweep now claims the oldest ends, whatever later ones are claimed already. Claims also no longer count towards the bound that pauses sweeps, since they may wait for a hold that only a sweep can find.
A deadline for the later ends would have freed the room too, but a backlog would then have moved at the pace of that timer.
`ManyLateEndsTest` fails without the change, and the seed passes with it on its own build.

Seed 960000637 of the same build met that second half. One put-off claim had paused the sweeps, and only a sweep takes up the waiting commit that it stood behind. The seed passes once sweeps go on in that state.

The random histories of `CircularWaitsTest` had never run in cluster format 8, or with little room for ends. With both, 6 of 601 fail without the change, and none of 4,000 with it.

## Stopped followers would not help a leader to reach them

In seed 960000289 of `037248134`, a range had stopped everywhere, and one node came back without knowing that the bad entry was committed. It had not stopped, so it won the election.
Its followers had been left behind and refused its first entry, so it committed nothing. It sent them snapshots from before their stop again and again, and never became ready.
A mended release would have fared no better, so this could also keep a range down after its repair. A power cut within 150 ms of the stop is enough.

A stopped replica is now left behind only by a leader that has itself committed past the stop. `LeftBehindReplicasTest` fails without the change, with and without the mended release.

## A lost witness was awaited for good

In seed 961000335 of `c55854e69`, a node on an old disk named a range that had merged away, and its machine was lost a second later. [As before](#a-witness-that-had-left-was-awaited-for-good), a restarted peer waited for it to take that back.
The earlier fix ended that wait only for a witness that is no member, and a lost machine stays a member until an operator removes it.

The directory now also names a witness as gone if it is down and is listed in no range. The witness of a split that the directory has not heard of is still listed in the parent, so it is still awaited.
By reading, the wait now ends too soon if the directory has heard of none of that witness's replicas. That makes a node ready early, and changes no answer.
`ReadinessTest.norForOneThatIsDownAndWhoseReplicasAreReplaced` fails without the change, and the seed passes with it on its own build.

## Failures that stay

These were traced too late for a change of the product or of an audit.

| Seed | What happened | Whose fault |
|---|---|---|
| 961000401 of `c55854e69` | A node had missed a split, and was cut off just as it asked its peers which ranges count on it. None answered, and its own copy of the directory knew of no such range, so it was ready | The product's. `ReadinessTest.soDoesOneThatHearsNoPeerAtAll` is expected to fail. Demanding one answer would be simple, but by reading a node whose peers are all further away than the question's 900 ms would then never be ready |
| 961000775 of `c55854e69` | A node's checkpoint was deleted while it was making a stopped range's last good state from it. It ended after 30 tries | The simulation's. [That exit is documented](../core/replication.md#when-code-throws), but it counts as a crash |
| 970000156 of `848f1a6ca` | A hold was open in a backup, and its slice later merged into home. A salvage took home from a survivor and the slice from that backup, and the restore made the hold a lost key | The audit's and the manual's, which knew that rule only for splits. Home may have counted the hold's commit, so the drop is deliberate. The command counted it, and named the periods |
| 970001013 of `848f1a6ca`, with `--lanes 0.4` | A member's hold of 3 was committed while an override cut its size to 0. A restore from the logs showed those 3 as overage, and the total was right | The audit's. The command named the period as undetermined, and ran with `--accept-guesses`. The audit excuses such a race with a change of a limit, but not with an override |
| 970001831 of `848f1a6ca`, with `--lanes 0.4` | One of four nodes was lost, and two of the rest shared a host whose clocks leapt by two days and were set back. No time was agreed in 20 simulated minutes | The simulation's, since [nodes refuse such a step of most clocks](../core/cluster.md#time). But `status` only says to check the clocks, which were right by then. A restart was not tried |
| 970002616 of `848f1a6ca` | After a salvage, a sliding window had 3,256 where the audit demanded the 4,589 of the logged lines. Home's copy was 80 s older than a surviving slice's | Probably the audit's. [The manual](../cli/restore.md) allows too little in that case, and the command named the limit. The difference was not traced key by key |

The manual now names the merge. With the audit's excuse widened for a trial, seed 970000156 passes, so the hold's commit got `too_old` and nothing counted twice.
That excuse was wider than the rule, and was not kept. An exact one needs the instants at which homes absorbed their slices.

## The counts for the release

| Commit | Seeds | Failed |
|---|---|---|
| `037248134` | At least 637 begun, from 960,000,000 | 2, both fixed |
| `c55854e69` | At least 775 begun, from 961,000,000 | 3, of which one is fixed |
| `848f1a6ca`, the frozen build | 200, from 1, in CI | None |
| `848f1a6ca` | 3,000, from 970,000,000, 970,002,000 and 970,003,000 | 2 |
| `848f1a6ca` | 1,000, from 970,001,000, with `--lanes 0.4` | 2 |

**So the frozen build has run 4,000 new seeds and not the 20,000 that a release should have, and four of them fail.** Three are in restores, and in each the command had named the period as unsure or undetermined. None showed a wrong answer of a running cluster.
A seed took about 7 s of a core on a crowded machine, so 20,000 need over an hour of 32 cores.
