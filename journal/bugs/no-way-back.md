# A pair that loses its other voter and its learner has no way back

**Found by** a model, the tester "identity". Not fixed: the refusal stays, and `status` now says why and what is left.

**How it showed.** node2 was silent for 30 s and was removed, so a range went on with node0 and node1 while it was copied to node3. node1 and node3 were then lost, and node2 returned. The range stayed down.

**Why it must.** Take two histories. In one, node1 and node3 die during the copy. In the other node0 is first cut off for a moment, node1 promotes node3, and the two acknowledge a charge; then they die.
A promotion counts once it is logged, so neither it nor the charge needs node0. node0 and node2 have the same disks and have had the same messages in both, and the operator's word is true in both.
Going on would decide that key again in the second. node2 adds nothing: it has had no entry since its removal.

No other rule of repair escapes this. For a repair to end, node1 and node3 must at some point become a majority, and node0 must have agreed to that.
From its last word until it hears the result, node0 cannot tell whether they have. A rule can make that time shorter, or begin it later, as a swap in joint consensus would, but cannot remove it.
It begins only once the copy is complete. And the two losses are two of the range's three current replicas, which no range of three is promised to survive.

**What would narrow it.** The pair could first commit a notice that it means to promote. A survivor without the notice would know that the learner had no vote. That was not built:
- it adds a state to every membership and a step to every repair, for three failures in a row;
- the refusal would stay for the round trip after the notice;
- the same two losses take the majority of every range whose repair has finished, so all but the earliest of such outages end in a salvage anyway.

**What changed.** `status` says that the two may have decided without the third, and to salvage if both are lost for good.

**Test.** `MembershipTest.nobodyGoesOnAloneWhileALearnerIsSilentAndARefusalEndsNoRecovery` is the second history.

**Checked** by a model that did not write this. It holds: the survivors see the same in both histories, and going on is wrong in one.
