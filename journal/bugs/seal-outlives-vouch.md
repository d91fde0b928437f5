# A seal outlived a run that was vouched for

**Found by** a model, the tester "identity".

**How it showed.** A node stopped cleanly and its disk was copied. The seal's holder was cut off, and the node was vouched for and decided with the third. Both crashed,
the copy came back, and the holder gave it the seal: 24 of 24 charges were gone with no second `vouch`.

**Cause.** The holder spends a seal when a later run asks. A run that is vouched for does not ask, and the holder took that for no run at all.

**Fix.** A holder gives no seal back if, since granting it, it has heard a voter fall silent for a second, and the silent voters are a quorum with the stopped one (`HeldSeals`, `PeerContacts`).
A voter whose connections were reset had died and was not counted, and neither is one that was silent before the stop.

**Narrowed later.** Three ways round that rule were closed.
- The third node was dead at the seal, and returned while the holder was cut off. Its machine had refused the holder's connections several times a second, and the cut ended that too.
  So a refusal is now a sign like a word, and 3 s without either is silence. 1 s would match the probe, but a stopped node must also start, and a short pause of the holder should not call for an operator.
- A proxy that closed connections passed for a death. Only a refusal does now.
- Only the link to the holder was cut, so the holder heard the third all along. A `vouch` now asks the other members, and gives up on no node that one of them hears.

**What is left, and why.** The third node's machine is silent from before the seal, or a firewall refuses for it; it returns where the holder cannot hear it; and the rest goes as above.
The holder then sees exactly what it sees when one machine is rebooted beside a dead one, which is promised to need no operator, and all who know better are down.
So this is a choice of availability, and a fix is possible. These are left to try:

| Fix | Cost |
|---|---|
| Give no seal back while the silent voters are a quorum with the stopped one, whenever they fell silent. Only dropping seals also closes the firewall's way | A clean restart beside a silent machine waits for a `vouch`, which the contract allows |
| Let a seal expire, and let a `vouch` that gives up on the holder of an unspent seal wait that long | That wait, and a `vouch` after a longer restart. The holder's clock must not stand still |

Asking the stopped node's own address for refusals would not do: a reboot or a rescheduled container is silent too.

**Cost.** If a machine falls silent while another node is stopped, the stopped one needs a `vouch` or that machine's return.
A node that one member cannot reach and another can has to be stopped before a `vouch`.

**Test.** `CleanRestartTest.aHolderThatWasCutOffGivesNoSealBack`, and `aHolderThatSawTheThirdDieStillGivesTheSealBack` for the other side;
`aHolderThatWasCutOffWhileTheThirdWasDownGivesNoSealBack` and `VouchingTest.aNodeThatAnotherMemberHearsIsNotTakenForLost`. The known-issues case `seal-outlives-wrong-vouch` shows what is left.
