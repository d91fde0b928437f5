# A node that moved during a change of lanes never took its place

**Found by** the simulation, in seed 103537 of `2a33c035` with `--lanes 0.4`.

**How it showed.** A node came back at a new address, and all machines lost power. Thirteen of 17 ranges then waited for it, though every node ran. Its log advised a `vouch`, but `status` did not.

**Cause.** A replica was moving between two of that node's lanes, so its range had four voters, and two were on the moved node. A mover needs a majority of voters that stay in place, and only two of the four could ever be such.
After a mere kill, the other two finish the move by themselves. After a reboot they must first hear from the mover.

**Fix.** Where a node has two of a range's votes, half of the votes are enough for it. Any majority that includes the process at the old address still includes one of that half.

**Cost.** None.

**Test.** `CopiedLanesTest.aNodeMovesUnaidedWhileOneOfItsReplicasVotesInTwoLanes`. It has not been run on real processes.
