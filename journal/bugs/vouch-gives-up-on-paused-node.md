# A `vouch` gave up on a node that paused for a second

**Found by** a model, by reading.

**How it showed.** In a test cluster, a member that the restarted node could not reach was silent for 1.9 s just as the vouch came. The vouch gave up on it.

**Cause.** One missed call, and half a second of silence at the other members, made a node count as lost.

**Fix.** It must miss three calls, a second apart, and after each no other member may have heard it.

**Left.** No wait can tell a longer pause from a death. That is what the operator vouches for, and `status` names the nodes to check.

**Cost.** A vouch that gives up on a node takes 2 s longer.

**Test.** `VouchingTest.norIsOneThatIsSilentForTwoSecondsJustThen`.
