# Histories are compared exactly

## The problem

A copy of a cluster's folders that runs on another network, a *trial*, uses the cluster's terms and indexes for other entries. If one of its folders is put back, Raft takes it for real, and [charges are lost](bugs/forked-folder-put-back.md).

Release 0.5.0 looked for trials by what nodes remembered of each other's runs: stamps with times, excuses for old disks, and hearsay about third nodes. That took 733 lines and seven rounds of fixes. It still guessed, because an old or damaged disk forgets runs too.
About one simulated run in 1,400 stalled on a false verdict. In seed 902 every node was up, and all 25 ranges waited for "a choice between the folders" with no trial. The simulation had no trials, so it could show only the false verdicts.

## The rule

The question is about logs, so the evidence is now in the log.

- Each run of a replica signs the log with its random number, in the first entry of the first term that it leads. A trial has to be started, so its first entry in every range is a signature that the cluster lacks.
- A replica keeps all signatures, also in checkpoints and snapshots (`History`). A split's child starts with none, since its id is random.
- A node that starts with data drops a peer's Raft messages until they have compared the signer at the lower commit index of each range that both have (`HistoryCheck`).
- Raft never commits two entries at one index. So a difference proves a fork, and a disk that has only lost something cannot show one.
- A signature in the node's uncommitted tail is sent too. If the peer has committed something else there, the tail is dropped, since its later term could win an election.
- An append names the signer of the entry before it. Logs therefore never match by term alone, even if a comparison has gone stale.
- A commit is logged within 150 ms, and a signature's at once. An entry notes only the commits before it, so an idle range would otherwise forget its last.

A rival waits, where 0.5.0 exited and told the operator to move the folder away. That advice once went to [the only durable copy](last-seeds.md) of some charges.

## Options

| Option | Why not |
|---|---|
| Carry the list in each range's restart answer, and judge range by range. This was the design | A node's ranges share one store of key records. A range that was idle in the cluster, or that only the trial had made by a split, would recover before another range's verdict came. A replica that resumes by its boot note asks nobody. It also sends every list, where one mark for each range is enough |
| Sign with a number that lasts until a reboot | Fewer signatures. But a trial on the same machine can take over one node's boot note, while the cluster keeps another's. Both would then lead with no new signature |
| Sign at every election | Unbounded while a leader flaps |
| Prune old signatures | A disk from before the oldest could be neither accused nor cleared. With weekly restarts of three nodes, 10,000 ranges gain at most 25 MB a year |
| Let a running node drop its tail when a restarted peer refutes it | That tail may be a real commit that it has not heard of yet, and the peer may be the trial |
| Random terms | Candidates must agree on the next term for a pre-vote |

## What the simulation found

It now copies all folders into a world of their own, runs a trial there, and puts one folder back (`TrialCopy`). In the first 1,280 runs with few other faults, about 140 put one back, and five stalled. None lost a charge.

| Runs | Cause | Fix |
|---|---|---|
| 3 | The folder handed out the trial's routes. Nodes keep the descriptor with the latest term, so a wrong leader stayed for good. One of the three was not traced, and only resembles the others | It offers no range until a member agrees with it, nor while it is disputed |
| 2 | A node had compared before it shared any range with the folder. As a new learner it then waited for the trial's commit | A node compares again every 1.8 s while a replica recovers, and forgets a rival's answers. A removed member's commit no longer counts |

Two later runs were worse. The cluster had rebuilt the folder's replicas elsewhere, so at its next start it dropped them on the directory's word, before any comparison. With the evidence gone it passed, and in one run it spread a range that only the trial had made.
A removed replica is now dropped only once half of the range's voters agree with this node, and a node in dispute sends no snapshot. In 410 runs since, 38 put a folder back, and none failed for it.

**Wrong guesses.** One comparison for each pair of runs seemed enough; the second row shows that it is not. Keeping the folder out of Raft seemed to keep it out of the cluster; routes, like tokens before them, travel beside Raft.
The race between a drop and a comparison seemed too narrow to matter, until rebuilding a rival's replicas made it the usual case. The first fix for routes covered four ways to read them, and missed the directory's listing.

## The seeds of 0.5.0

Seeds move with the code, so `HonestDiskTest` has their sequences of faults. Only the second fails on 0.5.0. The others needed timing that the small harness did not reproduce, nor did 2,500 random mixes of those faults.

| Seeds at `044e1b12` | Test |
|---|---|
| 902 | `oldDisksInTurnAfterRotWhileAllRestart` |
| 66170287, 66173371 | `aReplacedNodeRejoinsOnOneOldDiskAndGetsAnotherInAPowerCut` |
| 66170710, 66176730 | `aNodeLosesItsLogInAPowerCutAndAllKeepRestarting` |
| 66170781 | `aNodeThatWasRebuiltIsLostJustAfterAPeerRestarts` |
| 66177621 | `oneNodeGoesThroughItsOldDisksInAnyOrder` |
| 66172194 | `RestartRecoveryTest.anOldDiskThatHangsDoesNotDisownItsLeader`. Recovery ended on a log that was not synced, while reports name the synced one |

## On real processes

Three nodes took volume snapshots, the snapshots ran as a trial that charged 24 keys, and one of its folders was put back. One run each:

| The other two nodes | Real keys kept | Keys of the trial that count | `status` names both sides |
|---|---|---|---|
| Kept running | 96 of 96 | 0 | Yes |
| Restarted with it | 72 of 72 | 0 | Yes |
| Kept running, with no charge since the snapshots | 72 of 72 | 0 | Yes |

## Cost

The old classes and the stamps in `DiskWitness` and its kin were about 1,000 lines. The new classes have 490, and Raft gained about 200.
An append has 9 more bytes once its range has a signature. A restart sends each peer about 20 bytes a replica, and waits one round trip for the answer. A range that falls idle logs one more record. None of this was timed.

## What is left

The [manual](../core/replication.md#a-folder-from-a-trial) lists the cases that no rule can tell from an honest disk. One is worse than in 0.5.0: a trial that ran on 0.5.0 left stamps and no signatures, so it is now mostly missed.
Keeping the stamps for it would have kept their false verdicts. A folder that 0.5.0 has refused stays refused, since that evidence cannot be weighed again.
