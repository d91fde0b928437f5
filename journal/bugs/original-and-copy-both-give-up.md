# An original and its successor both gave up

**Found by** a model, the tester "identity", at 0.4.0.

**How it showed.** A frozen original woke just after its peers had taken the move. It exited, and the successor marked itself as a copy.

**Cause.** `CopyCheck` went on looking until the node was ready, and the original answered before it had heard of the move.

**Fix.** A node that has entered gives its peers a round to say that they have accepted it, and then no longer gives way.

**Cost.** Such a node is marked up to 2 s later.

**Test.** `FolderCopiesTest.aNodeThatWasAcceptedDoesNotGiveWayToItsOriginal`.
