# Lives are ordered

## The problem

The restart rule assumes that a node's earlier process is dead. [Release 0.5.0](identity.md) made that true by addresses and timers: a peer took a new address once the old one
had refused connections for 2 s or had been silent for 30 s. That left three holes.

- **Two processes at one address.** On real nodes of 0.5.0, a machine was frozen, and its clone took over behind the same address. When the original woke beside the third node, 24 of 24 keys were decided again.
- **A stale boot note.** A process that resumes asks nobody. Its folder may have run on another machine since.
- **A whole cluster moved by `vouch`.** Its old folders had the same cluster id, and no caller could tell the two apart.

## The rule

A life is a place, a start and a random number, compared in that order. The place stands for the address, and rises only with a move. The number is the boot note's lineage.

| Rule | Without it |
|---|---|
| A frame names its sender's life, and a peer drops those of earlier lives | The clone above |
| A frame names its addressee's life too | A peer that cannot write answers a restart, and its later acknowledgement still reaches the earlier process, and commits there |
| A life is in the shared log before Raft hears it | A peer that crashes and resumes takes the earlier process back |
| A frame counts only once its sender's list of its peers' lives has arrived | A new member, or one on an old disk, counts the earlier process |
| A later life voids the restart answers of earlier ones | An old disk recovers from a process that lacks its promises |
| A process may overtake a later life only while none of its replicas counts, and then asks again | It misses what the other has promised |
| A mover counts once a majority that stays has stored its address | Two copies each get an answer from the other's original, and both pairs go on |

Each row is a broken variant of `lives.pml` or `moves.pml`. All of it lives in the transport and one log record. Raft gained only `voidAnswerOf`.

Timers remain, but only for politeness: a mover waits until nobody has heard its original for 3 s, so that a running original keeps its place.

## Options

| Option | Why not |
|---|---|
| Ask all peers for the highest life first, as the design said | A dead peer makes that a timeout at every start. A start now takes the wall clock or its last start plus one, and overtakes if that was too low. A wrong clock costs one exchange |
| Lives in each restart answer | New members never ask, so they would not learn them. It would also repeat the list for each of 10,000 ranges |
| A list of every node's life | It is about 32 KB at 1,000 nodes, and removed nodes would never leave it. A node lists only its peers |
| Lives in memory only | Two reboots beside a clone are unsafe in the model |
| Lives in a file of their own | It could be older than the log, and the boot note would not know |
| The majority of unmoved voters as a test inside Raft's recovery | By then the copies have claimed, and put out originals that were only cut off. So that test stayed before the claim, as `StayingVoters` |
| A restore's epoch as the backup's plus one | Two adoptions after the backup would outrank the restore. It is the time of the restore, which also needs nothing in the backup |
| A Java client that follows any seed to a later epoch | One reused address would pin it to a stranger for good. It only refuses to go back |

A node of 0.5.0 counts as soon as its peers take its address, and relied on them to wait for a majority. Rather than keep that code, 0.6.0 takes such a node's move only on a `vouch`, or once it has been ready there.

## Wrong guesses

- **That a peer's disk can be believed about lives.** A trial at the same addresses has later lives of every node. Put back, one such folder would have made the whole real cluster exit.
  Passing none of them on failed in the model: an old disk beside a rebooted peer then counts a clone. Storing them at a node that is asking failed in 2 of about 8,000 seeds,
  since an empty learner passes any comparison of histories, and then refused its leader for good. Now they bind only a node that is asking, only while their teller lists them, and a disk under suspicion lists none.
- **That a higher life is a later one.** An old disk started twice in one millisecond, and a delayed frame of the dead process made the living one exit, in 3 of about 8,000 seeds. A life now replaces another only once it has shown that it hears the peer.
- **That rule 4 would still see a trial.** Out of step, the two sides never heard each other's replicas, so nobody compared, and a salvage took the trial's folder. `SalvageSourcesTest` caught it.
- **That a peer which cannot write could just erase its boot note.** It then waited at a later restart, in about 1 of 500 seeds. The note is now withheld only until the write.
- **That `last-greeting-wins` would stay a bug that seeds catch.** None of 60 does, since lives now cover for the address. A test catches it. `lives-are-not-ordered` and `earlier-life-comes-back` fail at the third seed of copied folders, and `mover-needs-no-majority` at the twelfth.
- **That the code would shrink.** `AddressClaims` went, with its timers and the parsing of refusals. But the identity code grew from 1,335 lines to about 1,900, with 150 more for adoption and epochs. The lists and their guards are most of that.

## A life that only a disk recalls

Among five nodes, one started a day ahead while only one peer heard it. That peer lost power, and the node came back on an old disk with its clock right. The peer recalled the later life and heard no earlier one.
The node ignored what a disk recalls, since a trial's folder recalls later lives too. It [gave way](bugs/stale-boot-note-stops-the-cluster.md) only if none of its replicas had a leader, and its ranges without that peer had. So the shared ones never decided again.

| Option | Verdict |
|---|---|
| The peer forgets the life | It may have answered a clone that then counted. |
| The node always overtakes | Beside an idle cluster, a trial's folder would make the real nodes ask, and its charges would count. |
| The node raises its rank without asking again | It would miss what the other life has promised. |
| The node gives way once the ranges that it shares with that peer have had no leader for 10 s | Adopted in place of the test over all its ranges. Alone it leaves the peer out for good where the node resumed by its boot note, since their ranges then have leaders. |
| **The peer shows that its folder is from no trial** | Adopted. Once other nodes share the last commit of every range on its disk, it tells the life as if it had never rebooted, and the node overtakes it at once. |

A trial that has committed anything fails that test, since each leader signs its log. One that has not may still have stored other addresses, which would make real nodes exit. So the peer does this only for a life at the node's present address.
No message changed. `LivesTest.aLifeThatOneRebootedPeerRecallsPartsNoTwoNodes` has both cases.

## Measured

On real processes, on four shared cores:

| | 0.5.0 | Now |
|---|---|---|
| Keys decided twice beside a clone at the same address | 24 of 24 | None; the original exits |
| Ready at a new IP address behind a name | About 30 s | 2.3 s |
| Each of three nodes upgraded from 0.5.0 at a new address, under load | | Ready in 6 to 12 s, and no charge lost in seven runs |
| The same, with the old process frozen | | 31 s while a peer runs 0.5.0, and then 6 to 8 s |

One of the seven runs had two starts of 26 s. The launcher was most likely rebuilding changed sources then; five later runs had none.
A frame is 34 bytes longer. Its effect on throughput was not measured.

## What remains

- [Old folders of a moved cluster](bugs/old-folders-of-moved-cluster.md), and clones of a majority at the same addresses.
- A process can still exit without a twin. That takes an earlier process with a higher start, which one peer took and nobody else heard of, and an old disk with a clock that is behind. A restart cures it.
- If only a rebooted peer recalls such a life at another address, the node does not exit, and the two do not hear each other. If that leaves their ranges with no leader, it [gives way](#a-life-that-only-a-disk-recalls).
- A Java client learns the epoch in a node's hello. One that connected before a restore finished has it only once it connects again.
