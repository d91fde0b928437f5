# A clean restart without an operator

Seals were deleted in 0.6.0. [The boot note](boot-note.md) replaced them.

## The problem

Any restart may be a restored copy, so a replica must hear from every member. With one node dead, restarting a
second stopped their ranges until someone ran `vouch`. No counter or mark on the disk helps, since the copy has it too.

## The rule

The proof has to be somewhere else, and usable once. A stopping replica gets a random value from one voter, makes its
last promise, and syncs the value as its last record. The voter keeps it in memory, and gives it to the first later run
that asks. Every run that counts again has asked, so a run that gets back what its disk holds is the first since the stop.

| Trap | Rule | Broken variant that Spin fails |
|---|---|---|
| A seal in two places is spent twice | The disk names one holder | `SEAL_HAS_TWO_HOLDERS`, `SEAL_IS_NOT_SPENT` |
| A deposit arrives after a later run has acknowledged | The holder draws the value, so a late request makes one that no disk has | `SEAL_IS_SENT_TO_THE_HOLDER` |
| The holder was removed without knowing, so a later run never asked it | A quorum must answer, and know of no later membership | `SEAL_OUTLIVES_A_CHANGE` |
| That quorum has another old disk in it | Replicas that are recovering do not count in it | `SEAL_TRUSTS_ANY_WITNESS` |
| A split was committed meanwhile, and a later run promised in the child | The quorum's best log says which children must recover in full | `SEAL_NEEDS_NO_QUORUM` |
| A run in between was vouched for while the holder was away | That run goes on asking those that it skipped | `SKIPPED_HOLDER_IS_NOT_ASKED` |

The first design had the replica deposit its own value, and the holder drop it at any word from a later run or any
change of members. That cannot stop the late deposit, and a removed holder sees no change.

A sealed copy may also be restored before the holder, which an operator called lost, has returned and been asked. So a holder that
sees voters fall silent gives no seal back. [The bug](bugs/seal-outlives-vouch.md) says what that leaves.

## Races with the stop

A seal is void once the members change, and a split that is applied after the restart makes children without seals.
A replica that stopped first and asked second would lose to any such entry in flight. So it asks first, and takes the
leader's seal. The leader plans no split or change that needs it from then on, and the replica stops once those
already logged are through.

One seal for the whole node would cover such children too, but its holder would have to be a member of every group.
