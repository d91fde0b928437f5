# Vouch: an operator's word, from one who cannot know the truth

## The problem

A restarted replica waits to hear from every member. If one is lost for good, only an operator can end
the wait. `vouch` first meant "this disk is not an old copy", and ended the recovery of every replica
on the node. An outside check showed that following the runbook could lose data in two ways. A node
forgot after a minute that its disk had been damaged. And `--alone`, true of the range that `status`
named, also split off another whose second voter was only out of reach.

The simulation had missed both, because its operator looked at the simulated disks first.

## What the word means now

An operator can know that a machine is gone, but not what a disk has lost. So `vouch` now excuses only
the members that do not answer. The replica still asks the rest and still votes only for their best
log. That is safe on any disk while lost and old disks together are a minority, which is the limit of
P9 anyway. With five replicas the old rule was not.

The first version kept the answers already heard. Spin broke it in seconds: C answers the restarted B,
then elects A with B's forgotten vote, and A is lost. Giving up on a node now starts a new round.

## Remembering damage

A damaged disk cannot list the groups that it has forgotten.

| Option | Against |
|---|---|
| A longer timer | Any outage can be longer. |
| One mark, cleared when the directory lists no range that the node lacks | The directory lags behind splits, and may be what is down. |
| **Every group counts as damaged until its replica here has recovered** | The mark never leaves the folder, so an empty replica made there years later can be vouched for only beside a sound majority. |

The last needs one log record for each repair, and a list in the checkpoint. Its cost falls only on a
node that was once damaged, has missed a split, and has then lost a peer for good.

## Going on alone

Nothing commits in a pair without both voters, unless the other has promoted a learner. So the survivor
asks all members for 800 ms. It used to go on unless a learner showed a promotion, and now needs every
learner to answer. If the other voter and the learner are both lost, the range stays down: they may have
been a majority.

The change that made the pair may be uncommitted. The other voter can then have gone on with the removed
one, so that one must answer too, with no better log, and the survivor takes a term beyond its term. Spin
finds a violation without either rule, and none with both (1.7 million states: three voters, four terms, no
learner). With a learner it found none in three terms; four were not run to the end.

Storing a removal only once the new voters have witnessed it would have made this rarer. It leaves the
time of one sync, so the operator would still need a way out.

Without `--range`, the command is accepted only if all of the node's leaderless pairs lack the same
voter, since the word is then equally true of each.

## The simulated operator

It starts what can be started, and then runs whatever `status` advises. That failed 4 seeds of 500 at
once, all because `status` did not name the wait. Two long outages make it wrong about a node being
lost: one beside a damaged disk, and one that cuts off a voter of a pair.

At first the planted `--alone` bug was caught by 1 seed in 200. It forked ranges that no request
reached, so the replicas had nothing to disagree on. Each term's leader and each generation's voters
are now compared too.

| Planted bug | Faults | Seeds of 200 that catch it |
|---|---|--:|
| `handover-is-a-vote` | `OLD_DISK_AT_A_HANDOVER` | 16 |
| `damage-is-forgotten` | `BIT_ROT` | 5 |
| `alone-in-every-range` | `PARTITION` | 8 |

## What peers can tell

"No node can detect an old copy" was too strong: the survivor has usually seen the disk since. Peers now remember each other's last synced
commit, and a disk that lacks it counts as damaged ([the bug](bugs/vouch-for-old-disk.md)). They [store it](bugs/old-disk-with-no-witness.md) too. A learner's commit index is a bar for the vote too
([the bug](bugs/vouch-ignores-learners-log.md)).

## A loss in a split workspace

By reading, a resent `record` could spend credit twice. `RewoundHolderTest` showed worse, since a slice on an old disk numbered its claims from where that disk ended.
If home still had the lost claim's verdict, a new claim got it: a charge of 5,000 was allowed on a limit of 1,100. If home had dropped it, the slice's claims were never answered.

| Option | Verdict |
|---|---|
| Give the holder a new name | Its pending claims would be judged again, though after a harmless vouch callers may have their verdicts. |
| Refuse all of a split workspace's calls after a mark | Most vouches lose nothing, and no range can tell which. |
| Skip numbers once the pending claims are copied | Chosen for 0.8.0, and still the rule of format 8. It left the budgets wrong, and claims that were pending in the old image waited for good. |
| **Work out the pool and the wallet anew from the holders' counters** | Chosen for 0.9.0: [the recount](recount.md). |

## A loss of a split, a merge or a change of members

A parent that goes back to before its split has the keys of a child that survives, and no recount mends that. A range that loses a change of members has an earlier
generation than the directory lists, so its routes count as stale, and its later members may still be a majority.

| Option | Verdict |
|---|---|
| Make the split again in the parent, and drop its part | It needs a new kind of entry, and the parent's pending claims and lost merges each need a rule. |
| Let the new leader compare itself with the directory | It decides keys until the directory answers, or else no vouched range goes on without the directory. |
| Put the term's era before the generation in routes | The directory would list the range again, beside the child that it overlaps. |
| **Refuse the vouch** | Chosen. A route proves a commit as a learner's log does, and a disk that is known to be old was always refused. |

The node compares whole logs, and those of the other voters too. Comparing only its applied generation would refuse a harmless vouch for a replica that is merely behind.

## What no node can tell

- An old copy beside a lost node of three, if the survivor was out of touch from before the first commit that the copy lacks ([the argument](bugs/old-disk-with-no-witness.md)).
- A lost split, if no node that the vouched one is in touch with has a route from after it.
- A node that is paused for longer than the vouch listens.
- Whether the other voter of a pair was told to go on alone too. So [a third party decides](bugs/both-go-on-alone.md).
