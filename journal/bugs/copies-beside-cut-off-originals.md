# Copies took over from a majority that was only cut off

**Found by** a model, the tester "identity", at 0.4.0.

**How it showed.** Two nodes of three were cut off and went on deciding. Their snapshots were started beside the third, which took both moves after 30 s. Both sides decided, and all that the originals had acknowledged was lost.

**Cause.** `AddressClaims` judged each identity alone, on silence.

**Fix.** A silent node is replaced only if the directory and each of its groups have a majority of voters that answer and are not moving (`SettledVoters`), or on an operator's word. The node that moves checks that, since only it knows of its only replicas. Each peer checks too, since the copy's list of groups may be old.

**A fix that failed.** At first the copy went by its own list alone. Nodes that had since lost all their replicas took its move, and made the originals exit. Those that it asks now tell it of its newer groups.

**Cost.** A majority that moves away from silent addresses needs a `vouch` for each node. That includes a trial of snapshots, and a lone node whose old host name no longer resolves.

**Test.** `FolderCopiesTest.silenceHandsNoMajorityToCopies` and `aCopyThatIsOlderThanItsRangesIsJudgedByTheirVoters`. The simulation starts copies behind a partition.

**A fault of the first fix.** The operator's `vouch` for a move was kept only in memory, so a power cut before the node had saved its new home
asked for another. The simulation found it in 6 of 600 seeds. The node file now has it, for that address only (`MovedFoldersTest.aVouchForAMoveOutlivesARestart`).

**A second one.** Two nodes moved and were vouched for. One became ready, and so stopped telling of its vouch, before the other had accepted it; the other
then waited for ever (1 of 1,200 seeds). A claimant that has been ready at its new address now counts as one that was vouched for.
