# The failing seeds of the new recovery rules

New seeds ran on each build from the hour in which the four rules were finished. A seed replays only on its build, so each fix has a test of its own.

## A learner kept its node ready

Seed 66173594 at `7a4aac2c`. A node's last range had lost its leader, but its learner there still named one.

The first guess was a lost message, since a leader that steps down wakes its sleepers only once. That was wrong: a leaderless replica calls its members again and again.
The trace showed the learner among the leader's members, because a view has the applied membership. Printing the logged one showed that the leader had proposed the learner's removal, and then lost its majority.
So the learner was too far out to be called, and not far enough out to be told of its removal. It slept on that node's pulses. A removed voter would have done the same.

A replica now calls the members of both its latest and its settled membership. Test: `SleepTest.aLearnerWhoseRemovalIsNeverCommittedLearnsThatItsLeaderHasSteppedDown`.

## `status` missed a child that was never listed

Seed 70020528 at `eaedc0e4`. One voter had two children of a split, and its peers had come back on a damaged and an old disk.
The directory [asks the voters](bugs/status-misses-stalled-ranges.md) of a range that is reported to have no leader, but took those voters from its own list. A child is listed by its first leader, and these had never had one.

The first guess was that a silent voter had cleared the doubt. All three had answered, about other ranges. The voters now come from the report's descriptor too. Test: `DiagnosisTest.theVotersOfAChildThatWasNeverListedAreAskedToo`.

## A replica stood in for a directory that had left it

Seeds 71021089, 71021745, 71024501 and 71025019 at `b93fecfb`. A node came back on a disk from when it was the directory's only voter, and never got ready. The directory had moved on, and counted the node as down.

Without a leader, a replica of the directory stands in for it, so the node sent its reports to itself. Its routes had the right descriptor, but only a reply to a report drops a replica, and only a fellow voter can tell of a removal otherwise.
The old disk looked like the cause, and was not: a sound node stalls in the same way if the other two voters are replaced while it is away.

A leaderless replica no longer stands in once a later descriptor leaves it out. Dropping it on that descriptor would have been shorter, but routes are hearsay, and may come from a trial.
Test: `StaleDirectoryRouteTest.aReplicaOfTheDirectoryWhoseVotersHaveAllLeftStopsStandingIn`.

## Two equally wrong clocks passed for downtime

Seed 71500524 at `b93fecfb`, with 14 kinds of fault. Two clocks of three were set two days ahead, which the running nodes rightly ignored. Then both nodes were killed, and the third lost power.
The two started again, agreed with each other, and stamped that time. Once their clocks were right, the cluster refused to go back two days.

Those two nodes see what they would see after two days of downtime, so no rule can refuse it, and P9 covers only a minority of clocks. The simulation knew that for a power cut everywhere, but not for single crashes that add up to one.
The fault was changed, and not the product. Ending the second jump at a restart would have been simpler, but would have dropped the restarts beside two wrong clocks, which must give a tie.

## A lost record passed for a forgotten one

Seed 72005672 at `26157a39`. A salvage took a damaged replica, which had lost a hold's own record but kept a later addition to it. `restore --work` took the missing record for one that had expired, and made none.
The key was refused as `too_old` and its period was named as unsure, so no bill was wrong, but a logged key must replay.

The first addition says what was billed before it. That commit is now judged like any other line that the backup lacks. The seed passes on its build with only this change.
Test: `ImageMergerTest.aLoggedKeyThatLostItsOwnRecordButNotItsAdditionGetsThatRecordBack`.

## The simulated command lacked the server's guard

Seeds 71501514, 71502030, 71502346, 71502355 and 72012695, and 78 at `2bd2d56c`. A salvage stopped at a node whose disk was from before an `adopt`, and so had the former cluster's id.
We listed it as a fault of the product. But the real command names the cluster that it means, and a node of another refuses and counts as silent. The simulated command went past that guard, and now has it.

## A stand-in outranked its original

Seeds 71023460 and 72010829, and 46 at `b96a4907`. A trial's folder ran at a node's address. The real node came back, and soon exited as displaced.

This is read from the last two traces. A wrong clock had earlier put the node's life far ahead, so later lives ranked by their count of starts, and the trial had more. A peer that shared no range with the trial's folder could not know it for one, and kept its life.
The real node met that peer only once its replicas counted. It cannot tell such a life from a clone's, which may have made promises, so it must ask again, and today that takes a restart.

Seed 72024423 at `7c3bbfcf` exited in the same way with no stand-in at all. The node had run with a wrong clock and then come back on an old disk, so the later life can only have been its own past. We had guessed that it exited once for each lane.

The exit was safe, and for a while the simulation allowed it after a stand-in. Ranking lives by an era and the time would have cured these seeds, but not a trial with a slow clock.
Now the process begins a later life by itself (`ReplicaHost.beginLife`). It starts each replica again from what a checkpoint would save, so the rules of a restart apply unchanged. Only the lane that was outranked does so, since each lane has lives of its own.
The simulation no longer allows that exit anywhere, also not beside a true clone, so every seed with a clone tests the new path.

## A hung disk outlasted its fault

Seed 71024457 at `b93fecfb`. A silenced leader was replaced, but its successor did not serve within 3 s. The third voter had had a full disk and needed snapshots, so we blamed the pause between copies.

The snapshots had arrived at once, and waited to be stored. The simulation fixes a disk call's length when it is queued, so half a second of hung disk had blocked that node for nine. Two voters of three were thus at fault.
The silence now waits for such calls. With only that change the seed passes on its build, and its silence begins 3.5 s later.

Seed 71502981, in which a holder allowed a charge beside a debt during a cut, is [fixed](falling-cuts.md#a-cut-that-only-home-had-heard-of).

## The last hunt

Of 10,000 seeds from 72006000, on the code of `f7dc0ecc`, four failed. One more had failed among 4,000 just before. Only the second and the last row were looked into.

| Seed | What happened |
|---|---|
| 72012422 | A full disk was not freed in time. Fixed. Since [ageing in running time](running-age.md), expiry had marked only live files. The inputs of a merge that a full disk kept from being saved were never emptied |
| 72013327 | `status` counted too few unavailable ranges, in an outage that it did report |

These have been seen since, and are not traced to their causes.

| Seed | What happened |
|---|---|
| 82 at `279032eb` | At its second start, a trial's folder counted as taking part. [Fixed](#a-removal-committed-a-trials-entries) |
| 72024582 at `7c3bbfcf` | After `restore --work --accept-guesses`, a member had `used` 5 of a limit of 4, where one more should have been overage. The limit had been deleted and put again. [Fixed](bugs/restored-subjects-and-windows.md) |
| 72024423 at `7c3bbfcf` | A node exited as displaced. Whether a folder had stood in for it was not looked at. One such exit came after some files of one lane were swapped. Nodes no longer exit for that |

## The first hunt with subjects, rates, plans, credits and lanes

Of 2,800 seeds from 72024700, ten failed. Until each is traced, either the product or its check may be wrong.

| Seeds | Build | What happened |
|---|---|---|
| 72026864 | `80a7edf2` | A customer on a plan read `used` 83, where its caller had counted 79. The check was wrong: it took `no_limit` as final while an earlier attempt was in doubt. [Fixed](changed-tests.md#credit-and-the-console) |
| 72025152; 72025757; 72026620 | `2c47a459`; `029e36fe`; `80a7edf2` | A sliding limit still counted work that the audit took to have left its window. The product was wrong, and is [fixed](rates.md#work-that-stayed-too-long) |
| 72025504 | `029e36fe` | A subject's limit read lower than the audit allowed. The product was wrong, and is [fixed](subjects.md#the-last-periods-override) |
| 72025334; 72027252 | `2c47a459`; `80a7edf2` | After a restore, a sliding limit had less work than its keys, and another limit was too high. [Fixed](bugs/restored-subjects-and-windows.md) |
| 72026336 | `029e36fe` | A call was stuck beside a steady delay. A range was halved again and again around one large subject. Fixed |

Seeds 222, 72026321 and 72026145 were about readiness, and are [fixed](bugs/readiness-by-hearsay.md).

## The hunt with merges, rollover, soft limits and alerts

Seeds from 72028000 ran in batches of 300, each on the newest code.

For a quarter of an hour, one seed in twenty failed. A faster path for charges and a new rule for expiring credit had been written side by side. Each passed alone, but the path did not know the rule, so replicas could differ.
Of the 3,000 seeds after that fix, 16 failed. Eight of those demanded a `final` alert for an empty period.

Of the 4,500 from 72033100, six failed:

| Seed | Build | What happened |
|---|---|---|
| 72033554 | `c652e866` | The check of `status` [was wrong](changed-tests.md#a-split-that-surfaces-during-a-status) |
| 72033972 | `85f19267` | A node stayed unready after a trial's folder had told of a removal. Fixed |
| 72034984 | `0c435c76` | A node waited for a trial's settings. [Fixed](bugs/trial-folder-after-a-merge.md) |
| 72035675 | `212d156e` | A trial's folder took part after a merge. [Fixed](bugs/trial-folder-after-a-merge.md) |
| 72036301 | `5f44ce45` | A whole cluster stayed down after a power cut. [Fixed](bugs/unknown-lane-stops-recovery.md) |
| 72037562 | `365f8ba8` | `adopt` refused a folder on which no node had ever been ready. A node that is being rebuilt votes before that, so any folder that has joined is now adopted. Test: `AdoptionTest.aNodeThatVotesButWasNeverReadyComesAlong` |

## A lane took the word of strangers

Seed 72038388 at `1df1a799`. A lane came back on a disk with no replica, and its node was ready while that lane still waited for snapshots. The causes are read from the trace and the code.

A member that knows no peer asks whomever it has heard for its ranges, and asked the directory only if one of those was silent. A lane hears its peers' first lanes, which share nothing with it, and so named nothing. It now always asks the directory.
A lane's readiness also stood for good, though it learned of its ranges while the other lanes were still starting. A node's first readiness now needs every returning lane caught up at once.

In seed 72043161 at `8f85b296`, a node that had lost its log did ask the directory, got no answer, and took that for "none". A returning node without data now waits for the answer.

A test with lanes failed to stage this, since the lane's true peer called it at once. Tests: `ReadinessTest.soDoesOneThatHasHeardOnlyFromNodesOutsideThatRange` and `NodeReadinessTest`.

## A move between lanes left a pair

Seed 72038763 at `f83e089d`. A range on three nodes had removed a voter that was cut off, and stopped when a second was lost. We took it for a repair, and the check for too demanding.

But three nodes have no place for a repair. The balancer was moving another node's replica between two of its lanes. A learner must hear from every voter, so the move removed the dead one, whose place that learner could never take.
On three large servers, a node that was away for over 30 s could thus lose its seat for nothing. Such a move is now given up. Test: `LanesTest.aMoveBetweenLanesRemovesNoDeadVoter`.

## A removal committed a trial's entries

Seed 82 at `279032eb`. A removed replica takes all that it has from the term of its removal for committed, so that it can still apply a split. A trial uses the same terms, so its folder applied its own last entries on the word of a former member.
That is inferred from the trace, and a test then showed it: `HistoryCheckTest.aRemovalInTheSameTermCommitsNothingOfTheTrial`. A removal now commits nothing until a peer has confirmed the replica's history.

Our first guess was a warning just before: a node that shared no range with the trial's folder had believed that its own disk was old. That can still happen. It only makes that node more careful, and its replicas that have recovered go on.

## Restored work missed the size between two changes

Seed 72041143 at `ca3dc178`. A member's limit was put at 14, replaced 2 s later, and put back at 8. A restore that accepted guesses billed 2 of the 10 spent in between as overage.
Work that raced a change is meant to get the greatest size, but only the two ends of the clocks' error were looked at, and the size of 14 lay wholly between them.
Now every size in that time counts. Test: `RestoreSubjectsTest.aChargeBetweenTwoCloseChangesHasTheSizeBetweenThem`.

## The hunt on the last builds

Of 13,600 seeds from 72038800, seven failed. Of 900 from 73004000, run with `--backups 0 --lanes 0.5`, two failed. These stalls are open:

| Seed | Build | What happened |
|---|---|---|
| 72046911 | `85d1b5ea` | Calls were not decided during clean restarts beside a dead node. Not traced |
| 72047428 | `85d1b5ea` | A healed cluster did not finish reading the feed. Not traced |
| 72049537 | `d5280f8f` | A restored cluster did not become ready. Not traced |
| 73004307 | `19f1410f` | Beside a dead node, two new leaders waited over 60 s behind 16 other snapshots to a voter that was 2.8 s away. The queue kept moving |

For the last, we guessed that the ranges ahead had entries waiting, and counted those as progress. Then we guessed that they were idle, and sent snapshots first to ranges with uncommitted entries. Neither change altered the run, so neither was kept.

Two more may be wrong answers, and neither has been traced. In seed 72050972 at `a0c5b9f1`, credit was left beside overage.
In seed 73004658 at `19f1410f`, with the options above, a limit with rollover read 1,635 where the audit expected 1,567.
