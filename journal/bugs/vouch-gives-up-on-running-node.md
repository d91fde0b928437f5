# A `vouch` also gave up on a node that ran

**Found by** a model, the tester "identity".

**How it showed.** Of five replicas one was lost, and one that had the last charges was 1.6 s away. The `vouch` that `status` printed gave up on both, and 24 of 24 charges were gone.

**Cause.** Any member that missed one call of 1 s counted as lost, and the replica gave up on all of them if it awaited any.

**Fix.** A replica gives up only on members that it awaits, so never on one whose answer it has. The call's timeout [stretches](far-node-never-drained.md) with the round trip.

**Left.** The command still does not name the lost node. A member that is awaited must now miss [three calls](vouch-gives-up-on-paused-node.md), and [no other member may hear it](seal-outlives-vouch.md).

**Cost.** A second node that dies after it has answered needs a second `vouch`.

**Test.** `LostVoterTest.aVoterThatHasAnsweredIsNotGivenUpOnWithOneThatIsGone`.
