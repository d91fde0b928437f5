# A cluster is single or replicated for life

## The problem

A range's only voter has nobody to ask whether its disk is old. That is harmless while the cluster has one node, where an old disk is a stated limit.
But clusters grew in place. A disk from before the growth still said "I am the only voter", went on, and decided keys that the grown cluster had decided.

Release 0.5.0 fought that with witnesses: the nodes that the disk remembered, seeds that were new to it, 2 s of listening, a refusal to start without another seed,
and calls for good to each address at which a node had been alone. That was `SoleReplicaCheck`, `OnceAlone` and two fields of the node's file, about 550 lines.
Each fix had left a smaller hole, and four were open: [old settings](bugs/first-disk-with-old-settings.md), [a removed node](bugs/first-disk-of-removed-node.md),
[a node left alone](bugs/old-disk-of-regrown-cluster.md) and [a grown pair](bugs/stale-witness-confirms-lone-disk.md).
The first page proves that no witness can close them: a restart of a lone node and the return of its old machine give it the same inputs.

## The options

| Option | Cost | Verdict |
|---|---|---|
| More witnesses | More code | The proof above rules it out |
| Every only voter needs an operator at each restart | A single node no longer restarts unaided | Too dear for the commonest small set-up |
| Growth takes a new cluster id | None | The old disk has the old id, and its callers the old address |
| No growth in place | Growth is a backup and a restore, with an outage | **Chosen.** The two runs of the proof no longer exist |

## The rule

The node's file has the cluster's kind. In a single cluster an only voter trusts its disk, because no range can have left it: nobody is admitted, and the leader refuses every move.
In a replicated cluster an only voter waits for a leader to call, for its boot note, or for a `vouch`, which is not stored.
Only `vouch --alone` makes one there, since a move keeps three voters and a drain is refused below three.

A folder of an earlier release has no kind. If it knows of three nodes it runs as replicated, and is marked so in format 6. Otherwise it waits for `init --existing`.
It waits running, and does not exit: the old disk of a grown cluster is then found by its peers and catches up with no operator, and `init --existing` is refused once two others have called.

## What I got wrong

- I first let each node of a pair go on by itself, as a lone node does. `FolderCopiesTest` then had the original of a moved node decide beside its successor.
  The other node speaks to only one of the two, so a node of a pair still waits to hear it.
- I meant to store "single" as `replicas = 1`, and take any other folder of format 6 for replicated. But a pair reaches format 6 when its second node starts, before that node's `init`. So the kind is a field with three values.
- I took pairs of voters for a thing of growth alone, and so `--alone` for dead. A repair removes the dead voter before it promotes the learner, so they remain.
- A node of 0.5.0 takes a peer that does not know its question for a yes. Deleting the handler would have confirmed every old disk in a mixed cluster, so replicated nodes keep silent instead.
- The simulation's first staging of an only voter reached none in 220 seeds. The pair lasts a few milliseconds, unless the learner is kept from hearing the other voter.
  The next staging reached it, and still missed the planted bug in 300 seeds: the disk named a learner, which the ordinary restart rule asks. The learner must be gone too.

## Evidence

| Check | Result |
|---|---|
| `kinds.pml` | Holds in 37,284 states; five broken variants fail |
| A cluster grown on 0.5.0 and upgraded; its first disk returns beside frozen peers, with new or old settings. Real processes | No key decided twice |
| The same beside a member that missed the growth | None of 24 |
| Stored clusters of two (0.1.0, 0.5.0) and of one (0.5.0), opened while callers send | Every charge counted once |
| Simulation, `DISK_FROM_WHEN_ALONE` alone | 5 of 120 seeds put such a disk back, and none fails. 4 catch `only-voter-trusts-its-disk` |

## What remains

- `init --existing` is the operator's word. Given for an old disk while its peers are out of reach, it lets that disk decide.
- `dev --nodes 2` makes a single cluster of two, since the command has always taken that size. `init` cannot.
- The kind is a new field that is stored before format 6, and 0.5.0 ignores it. A pair that goes back to 0.5.0 after one `init`, grows there, and then gets that disk back, is not protected.
- A machine that is rolled back to 0.5.0 itself has that release's holes.
