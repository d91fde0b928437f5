# A seal outlived a run that was vouched for

**Found by** a model, the tester "identity".

**How it showed.** A node stopped cleanly and its disk was copied. The seal's holder was cut off, and the node was vouched for and decided with the third. Both crashed,
the copy came back, and the holder gave it the seal: 24 of 24 charges were gone with no second `vouch`.

**Cause.** The holder spends a seal when a later run asks. A run that is vouched for does not ask, and the holder took that for no run at all.

**Fix.** A holder gives no seal back if, since granting it, it has heard a voter fall silent for a second, and the silent voters are a quorum with the stopped one (`HeldSeals`, `PeerContacts`).
A voter whose connections were reset has died and is not counted, and neither is one that was silent before the stop.

**What is left, and why.** The third node is dead when the seal is made, or dies after; it returns where the holder cannot hear it; and the rest goes as above.
The holder then sees exactly what it sees in a clean restart beside a dead node, which must not need an operator, and all who know better are down.
A lease on seals would close that only if every `vouch` waited for as long as the longest restart may take.

**Cost.** If a machine falls silent while another node is stopped, the stopped one needs a `vouch` or that machine's return.

**Test.** `CleanRestartTest.aHolderThatWasCutOffGivesNoSealBack`, and `aHolderThatSawTheThirdDieStillGivesTheSealBack` for the other side.
